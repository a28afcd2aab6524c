//! The table of built-in operators and functions, which the modules of `functions` fill.
//!
//! A definition is strict and immutable unless it says otherwise.

#[cfg(test)]
mod extremes;

use std::fmt;
use std::sync::LazyLock;

use baton_model::HashMap;

use crate::overload::{self, Syntax};
use crate::{
    Accumulator, Aggregate, Array, BuiltIn, Cast, Comparison, Context, Interval, Jsonb, Numeric,
    Overload, Result, Rows, Signature, SqlError, Type, Value, Volatility, functions,
};

pub static REGISTRY: LazyLock<Registry> = LazyLock::new(|| Registry::of(&[functions::register]));

pub type ScalarBody = Box<dyn Fn(&Call<'_>) -> Result<Value> + Send + Sync>;
pub type SetBody = Box<dyn Fn(&Call<'_>) -> Result<Rows> + Send + Sync>;
pub type AggregateBody = Box<dyn Fn(&Aggregate) -> Box<dyn Accumulator> + Send + Sync>;

/// What a body is called with.
pub struct Call<'a> {
    pub cx: &'a dyn Context,
    pub args: &'a [Value],
    pub types: &'a [Type],
    pub result: Type,
    pub ctype: crate::Ctype,
}

macro_rules! arguments {
    ($($name:ident => $accessor:ident: $ty:ty),+) => {$(
        #[inline]
        pub fn $name(&self, index: usize) -> $ty {
            self.args[index].$accessor()
        }
    )+};
}

impl<'a> Call<'a> {
    arguments!(
        int => as_int: i64, float => as_float: f64,
        numeric => as_numeric: &'a Numeric, str => as_str: &'a str, bytes => as_bytes: &'a [u8],
        date => as_date: i32, micros => as_micros: i64, interval => as_interval: Interval,
        jsonb => as_jsonb: &'a Jsonb, array => as_array: &'a Array
    );

    /// An argument that may be left out or NULL.
    pub fn optional(&self, index: usize) -> Option<&'a Value> {
        self.args.get(index).filter(|arg| !arg.is_null())
    }

    /// An argument cast to another type.
    pub fn cast(&self, index: usize, to: Type) -> Result<Value> {
        Cast { from: self.types[index], to }.apply(self.cx, self.args[index].clone())
    }
}

pub struct Definition<B> {
    pub name: &'static str,
    params: Vec<Type>,
    result: Type,
    pub variadic: bool,
    pub parameter_names: &'static [&'static str],
    /// Whether the body reads [`Call::ctype`].
    pub knows_letters: bool,
    pub strict: bool,
    volatility: Volatility,
    /// Whether the body casts its arguments to text, which makes it as volatile as those casts.
    prints: bool,
    /// It is there only to be refused.
    pub is_lacking: bool,
    pub comparison: Option<Comparison>,
    pub columns: Vec<(&'static str, Type)>,
    pub body: B,
}

impl<B> Definition<B> {
    pub fn signature(&self) -> Signature<'_> {
        Signature { params: &self.params, result: self.result, variadic: self.variadic }
    }

    pub fn variadic(&mut self) -> &mut Self {
        self.variadic = true;
        self
    }

    /// The body sees NULL arguments.
    pub fn takes_nulls(&mut self) -> &mut Self {
        self.strict = false;
        self
    }

    pub fn knows_letters(&mut self) -> &mut Self {
        self.knows_letters = true;
        self
    }

    fn described(&self) -> BuiltIn {
        let Self { name, result, variadic, strict, .. } = *self;
        let least = if self.prints { Volatility::Stable } else { Volatility::Immutable };
        BuiltIn {
            name,
            params: self.params.clone(),
            result,
            variadic,
            strict,
            volatility: self.volatility.max(least),
        }
    }

    pub fn stable(&mut self) -> &mut Self {
        self.stable_if(true)
    }

    pub fn stable_if(&mut self, stable: bool) -> &mut Self {
        self.volatility = if stable { Volatility::Stable } else { Volatility::Immutable };
        self
    }

    pub fn volatile(&mut self) -> &mut Self {
        self.volatility = Volatility::Volatile;
        self
    }

    pub fn prints(&mut self) -> &mut Self {
        self.prints = true;
        self
    }

    pub fn volatility(&self, arg_types: &[Type]) -> Volatility {
        let printed = arg_types.iter().filter(|_| self.prints);
        printed
            .map(|&from| Cast { from, to: Type::Text }.volatility())
            .fold(self.volatility, Ord::max)
    }
}

impl<B> PartialEq for Definition<B> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl<B> Eq for Definition<B> {}

impl<B> fmt::Debug for Definition<B> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:?}", self.name, self.params)
    }
}

pub struct Table<B> {
    syntax: Syntax,
    by_name: HashMap<&'static str, Vec<Definition<B>>>,
}

impl<B> Table<B> {
    fn new(syntax: Syntax) -> Self {
        Table { syntax, by_name: HashMap::default() }
    }

    fn add(
        &mut self,
        name: &'static str,
        params: &[Type],
        result: Type,
        body: B,
    ) -> &mut Definition<B> {
        let overloads = self.by_name.entry(name).or_default();
        assert!(overloads.iter().all(|other| other.params != params), "{name}{params:?} twice");
        overloads.push_mut(Definition {
            name,
            params: params.to_vec(),
            result,
            variadic: false,
            parameter_names: &[],
            knows_letters: false,
            strict: true,
            volatility: Volatility::Immutable,
            prints: false,
            is_lacking: false,
            comparison: None,
            columns: Vec::new(),
            body,
        })
    }

    /// The overloads that can be called by a name that PostgreSQL has too, in no order.
    pub fn list(&self) -> impl Iterator<Item = BuiltIn> {
        self.callable().filter(|it| crate::Postgres::Function.has(it.name))
    }

    pub fn callable(&self) -> impl Iterator<Item = BuiltIn> {
        self.by_name.values().flatten().filter(|it| !it.is_lacking).map(Definition::described)
    }

    /// Every overload, in no order.
    pub fn with_parameter_names(&self) -> impl Iterator<Item = (BuiltIn, &'static [&'static str])> {
        self.by_name.values().flatten().map(|it| (it.described(), it.parameter_names))
    }

    pub fn has(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn signatures<'t>(
        &'t self,
        name: &str,
    ) -> impl Iterator<Item = Signature<'t>> + Clone + use<'t, B> {
        self.by_name.get(name).into_iter().flatten().map(Definition::signature)
    }

    pub fn resolve(&self, name: &str, args: &[Type]) -> Result<(&Definition<B>, Overload)> {
        let overloads = self.by_name.get(name).map_or(&[][..], Vec::as_slice);
        if overloads.is_empty()
            && crate::function_kind(name).is_none()
            && crate::Postgres::Function.has(name)
        {
            let kind = if self.syntax == Syntax::Function { "function" } else { "operator" };
            return Err(SqlError::unsupported(format!("the {kind} {name}")));
        }
        let overload = overload::resolve(self.syntax, name, args, self.signatures(name))?;
        Ok((&overloads[overload.index], overload))
    }
}

pub fn lacking(name: &str, args: &[Type]) -> SqlError {
    SqlError::unsupported(format!("{name} of {}", args[0]))
}

pub struct Registry {
    pub operators: Table<ScalarBody>,
    pub scalars: Table<ScalarBody>,
    pub sets: Table<SetBody>,
    pub aggregates: Table<AggregateBody>,
}

impl Registry {
    pub fn of(subjects: &[fn(&mut Self)]) -> Self {
        let mut registry = Registry {
            operators: Table::new(Syntax::Operator),
            scalars: Table::new(Syntax::Function),
            sets: Table::new(Syntax::Function),
            aggregates: Table::new(Syntax::Function),
        };
        subjects.iter().for_each(|register| register(&mut registry));
        registry
    }

    /// Adds an operator or a scalar function, as its name shows.
    pub fn add<T: Into<Value>>(
        &mut self,
        name: &'static str,
        params: &[Type],
        result: Type,
        body: impl Fn(&Call<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> &mut Definition<ScalarBody> {
        let is_function = name.starts_with(|c: char| c.is_ascii_alphabetic() || c == '_');
        let table = if is_function { &mut self.scalars } else { &mut self.operators };
        table.add(name, params, result, Box::new(move |call| body(call).map(Into::into)))
    }

    /// Names an overload that Baton lacks, of a function that it has.
    pub fn lacks(&mut self, name: &'static str, params: &[Type]) {
        self.lacks_giving(name, params, params[0]);
    }

    pub fn lacks_giving(&mut self, name: &'static str, params: &[Type], result: Type) {
        let refuse = move |c: &Call<'_>| Err::<Value, _>(lacking(name, c.types));
        self.add(name, params, result, refuse).takes_nulls().is_lacking = true;
    }

    pub fn add_set<I: IntoIterator<Item = Result<Value>, IntoIter: 'static>>(
        &mut self,
        name: &'static str,
        params: &[Type],
        result: Type,
        body: impl Fn(&Call<'_>) -> Result<I> + Send + Sync + 'static,
    ) -> &mut Definition<SetBody> {
        let body: SetBody = Box::new(move |call| Ok(Box::new(body(call)?.into_iter())));
        self.sets.add(name, params, result, body)
    }

    pub fn add_aggregate<A: Accumulator + 'static>(
        &mut self,
        name: &'static str,
        params: &[Type],
        result: Type,
        start: impl Fn(&Aggregate) -> A + Send + Sync + 'static,
    ) {
        self.aggregates.add(name, params, result, Box::new(move |found| Box::new(start(found))));
    }
}
