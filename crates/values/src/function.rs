//! Operators, functions and aggregates, once a name and argument types have picked an overload.

use std::any::Any;
use std::cmp::Ordering;

use crate::registry::{AggregateBody, Call, Definition, REGISTRY, ScalarBody, SetBody};
use crate::{Context, Ctype, Result, Type, Value, sql_error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Volatility {
    Immutable,
    /// The same throughout a statement.
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

impl Comparison {
    /// The comparison that holds where this one doesn't.
    #[must_use]
    pub fn negated(self) -> Self {
        use Comparison::*;
        match self {
            Eq => Ne,
            Ne => Eq,
            Lt => Ge,
            Le => Gt,
            Gt => Le,
            Ge => Lt,
        }
    }

    /// The same comparison, with its sides swapped.
    #[must_use]
    pub fn flipped(self) -> Self {
        use Comparison::*;
        match self {
            Eq | Ne => self,
            Lt => Gt,
            Le => Ge,
            Gt => Lt,
            Ge => Le,
        }
    }

    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Comparison::Eq => ordering.is_eq(),
            Comparison::Ne => ordering.is_ne(),
            Comparison::Lt => ordering.is_lt(),
            Comparison::Le => ordering.is_le(),
            Comparison::Gt => ordering.is_gt(),
            Comparison::Ge => ordering.is_ge(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FunctionKind {
    Scalar,
    Set,
    Aggregate,
}

/// What kind of function this crate has by that name. COALESCE, NULLIF, GREATEST, LEAST and the
/// pure window functions are the executor's.
pub fn function_kind(name: &str) -> Option<FunctionKind> {
    match () {
        () if REGISTRY.scalars.has(name) => Some(FunctionKind::Scalar),
        () if REGISTRY.aggregates.has(name) => Some(FunctionKind::Aggregate),
        () if REGISTRY.sets.has(name) => Some(FunctionKind::Set),
        () => None,
    }
}

/// The overloads that this crate has by that name, of every kind.
pub fn built_in_signatures(name: &str) -> Vec<crate::Signature<'static>> {
    let others = REGISTRY.aggregates.signatures(name).chain(REGISTRY.sets.signatures(name));
    REGISTRY.scalars.signatures(name).chain(others).collect()
}

/// One overload of a function or an operator, as the catalogs describe it.
#[derive(Clone, Debug)]
pub struct BuiltIn {
    pub name: &'static str,
    pub params: Vec<Type>,
    pub result: Type,
    /// Whether the last parameter may be repeated.
    pub variadic: bool,
    pub strict: bool,
    pub volatility: Volatility,
}

impl BuiltIn {
    pub fn functions(kind: FunctionKind) -> Vec<Self> {
        match kind {
            FunctionKind::Scalar => REGISTRY.scalars.list().collect(),
            FunctionKind::Set => REGISTRY.sets.list().collect(),
            FunctionKind::Aggregate => REGISTRY.aggregates.list().collect(),
        }
    }

    pub fn operators() -> Vec<Self> {
        REGISTRY.operators.list().collect()
    }

    /// Every function and operator that can be called, also the extensions' and those that no catalog lists.
    pub fn all() -> Vec<Self> {
        let extensions = crate::EXTENSIONS.iter().map(|it| &it.registry.scalars);
        let scalars = [&REGISTRY.scalars, &REGISTRY.operators].into_iter().chain(extensions);
        let others = REGISTRY.sets.callable().chain(REGISTRY.aggregates.callable());
        scalars.flat_map(|table| table.callable()).chain(others).collect()
    }
}

/// The function behind `SET array[index] = item`, which takes those three.
pub const SET_ELEMENT: &str = "set element";
/// The name of `(timestamptz, is_upper)`, which gives a `timestamp` beyond which none is on the near
/// side of that moment in the session's time zone.
pub const LOCAL_TIME_BOUND: &str = "local time bound";
/// The name of `(pattern, is_upper)`, which gives a text beyond which none is `LIKE` the pattern. It is
/// NULL if the pattern doesn't begin with a fixed character.
pub const LIKE_BOUND: &str = "like bound";
/// The name of `(is_current, column)`, which fails unless a generated key is up to date.
pub const REQUIRE_CURRENT: &str = "require current";
/// The function behind each column of `json_to_record`. It takes an object, a key, a NULL of
/// the column's type, and that type's modifier.
pub const RECORD_FIELD: &str = "record field";

/// A resolved operator or scalar function. Equal when they compute the same thing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    pub name: &'static str,
    /// Cast each argument to this, implicitly.
    pub arg_types: Vec<Type>,
    pub result: Type,
    /// Whether a NULL argument makes the result NULL. [`Function::call`] sees to that.
    pub strict: bool,
    pub volatility: Volatility,
    /// Set if the function is exactly this test of `Value::cmp` on its two cast arguments, so
    /// that an index, a hash or a sort can serve it.
    pub comparison: Option<Comparison>,
    ctype: Ctype,
    /// Whether the last argument is an array of the variadic ones.
    is_spread: bool,
    definition: &'static Definition<ScalarBody>,
}

impl Function {
    /// As it is declared, with any polymorphic types.
    pub fn signature(&self) -> crate::Signature<'static> {
        self.definition.signature()
    }

    /// A prefix operator has one argument. `<>` is not spelled `!=`. LIKE is `~~`, ILIKE `~~*`,
    /// and their negations `!~~` and `!~~*`.
    pub fn operator(name: &str, args: &[Type]) -> Result<Function> {
        let mut operator = Function::new(REGISTRY.operators.resolve(name, args)?);
        if let Some(comparison) = operator.comparison {
            operator.arg_types[0].require_order()?;
            if !matches!(comparison, Comparison::Eq | Comparison::Ne) {
                operator.arg_types[0].require_meaningful_order()?;
                operator.comparison.take_if(|_| !operator.arg_types[0].sorts_as_stored());
            }
        }
        Ok(operator)
    }

    /// SQL's special forms are PostgreSQL's functions: `like_escape`, `similar_to_escape`,
    /// `extract(text, x)`, `timezone(zone, x)`, `btrim`, `substring`, `position(string, part)`,
    /// `overlay` and `overlaps`; and `current_date`, `localtime`, `localtimestamp` and `now`.
    pub fn scalar(name: &str, args: &[Type]) -> Result<Function> {
        REGISTRY.scalars.resolve(name, args).map(Function::new)
    }

    /// A call with `VARIADIC` before its last argument. That means nothing to most functions.
    pub fn spread(name: &str, args: &[Type]) -> Result<Function> {
        let variadic = REGISTRY.scalars.signatures(name).find(|it| it.variadic);
        let (Some(variadic), [fixed @ .., given]) = (variadic, args) else {
            return Self::scalar(name, args);
        };
        let array = match variadic.params[variadic.params.len() - 1] {
            Type::Any => *given,
            element => element.array().expect("it is a scalar"),
        };
        let params = [&variadic.params[..variadic.params.len() - 1], &[array]].concat();
        crate::resolve_overload(
            name,
            args,
            &[crate::Signature { params: &params, variadic: false, ..variadic }],
        )?;
        let element = array
            .element()
            .ok_or_else(|| sql_error!(DATATYPE_MISMATCH, "VARIADIC argument must be an array"))?;
        Ok(Function {
            arg_types: params,
            is_spread: true,
            ..Self::scalar(name, &[fixed, &[element]].concat())?
        })
    }

    /// A function of one of the [`crate::EXTENSIONS`].
    pub fn of_extension(name: &str, args: &[Type]) -> Result<Function> {
        let mut tables = crate::EXTENSIONS.iter().map(|it| &it.registry.scalars);
        let table = tables.find(|table| table.has(name));
        let table = table
            .ok_or_else(|| crate::SqlError::unsupported(format_args!("the function {name}")))?;
        table.resolve(name, args).map(Function::new)
    }

    /// Gives it the letters of its arguments' collation, if that makes a difference to it.
    #[must_use]
    pub fn with_ctype(self, ctype: impl FnOnce() -> Ctype) -> Self {
        if self.definition.knows_letters { Self { ctype: ctype(), ..self } } else { self }
    }

    fn new((definition, overload): (&'static Definition<ScalarBody>, crate::Overload)) -> Function {
        Function {
            name: definition.name,
            strict: definition.strict,
            volatility: definition.volatility(&overload.arg_types),
            comparison: definition.comparison,
            ctype: Ctype::C,
            is_spread: false,
            arg_types: overload.arg_types,
            result: overload.result,
            definition,
        }
    }

    /// Fails if every call would, since it stands for an overload of PostgreSQL's that Baton lacks.
    pub fn require_supported(&self) -> Result<()> {
        match self.definition.is_lacking {
            true => Err(crate::registry::lacking(self.name, &self.arg_types)),
            false => Ok(()),
        }
    }

    #[inline]
    pub fn call(&self, cx: &dyn Context, args: &[Value]) -> Result<Value> {
        if self.strict && args.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        if self.is_spread {
            return self.call_spread(cx, args);
        }
        (self.definition.body)(&Call {
            cx,
            args,
            types: &self.arg_types,
            result: self.result,
            ctype: self.ctype,
        })?
        .afforded()
    }

    #[cold]
    fn call_spread(&self, cx: &dyn Context, args: &[Value]) -> Result<Value> {
        let (array, fixed) = args.split_last().expect("it has the array");
        let args = match array {
            Value::Array(array) => [fixed, &array.items].concat(),
            // Only this one takes NULL for an empty list.
            _ if self.name == "format" => fixed.to_vec(),
            _ => return Ok(Value::Null),
        };
        let mut arg_types = self.arg_types.clone();
        let element = arg_types.pop().and_then(Type::element).expect("it is an array");
        arg_types.resize(args.len(), element);
        Self { arg_types, is_spread: false, ..*self }.call(cx, &args)
    }
}

/// One value for each row: a record if the function has several [`SetFunction::columns`].
pub type Rows = Box<dyn Iterator<Item = Result<Value>>>;

/// A resolved set-returning function.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetFunction {
    pub name: &'static str,
    pub arg_types: Vec<Type>,
    pub result: Type,
    /// The named output columns. With none or one, rows are plain values and not records.
    pub columns: &'static [(&'static str, Type)],
    pub volatility: Volatility,
    ctype: Ctype,
    definition: &'static Definition<SetBody>,
}

impl SetFunction {
    /// As it is declared, with any polymorphic types.
    pub fn signature(&self) -> crate::Signature<'static> {
        self.definition.signature()
    }

    pub fn resolve(name: &str, args: &[Type]) -> Result<SetFunction> {
        let (definition, overload) = REGISTRY.sets.resolve(name, args)?;
        Ok(SetFunction {
            name: definition.name,
            volatility: definition.volatility(&overload.arg_types),
            arg_types: overload.arg_types,
            result: overload.result,
            columns: &definition.columns,
            ctype: Ctype::C,
            definition,
        })
    }

    /// See [`Function::with_ctype`].
    #[must_use]
    pub fn with_ctype(self, ctype: impl FnOnce() -> Ctype) -> Self {
        if self.definition.knows_letters { Self { ctype: ctype(), ..self } } else { self }
    }

    pub fn call(&self, cx: &dyn Context, args: &[Value]) -> Result<Rows> {
        if self.definition.strict && args.iter().any(Value::is_null) {
            return Ok(Box::new(std::iter::empty()));
        }
        (self.definition.body)(&Call {
            cx,
            args,
            types: &self.arg_types,
            result: self.result,
            ctype: self.ctype,
        })
    }
}

/// A resolved aggregate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregate {
    pub name: &'static str,
    pub arg_types: Vec<Type>,
    pub result: Type,
    definition: &'static Definition<AggregateBody>,
}

impl Aggregate {
    /// As it is declared, with any polymorphic types.
    pub fn signature(&self) -> crate::Signature<'static> {
        self.definition.signature()
    }

    /// `count(*)` is `count` with no arguments.
    pub fn resolve(name: &str, args: &[Type]) -> Result<Aggregate> {
        let (definition, overload) = REGISTRY.aggregates.resolve(name, args)?;
        let (arg_types, result) = (overload.arg_types, overload.result);
        if matches!(name, "min" | "max") {
            result.require_meaningful_order()?;
        }
        Ok(Aggregate { name: definition.name, arg_types, result, definition })
    }

    /// Whether it is called with WITHIN GROUP, whose sorted expression is its last argument.
    pub fn is_ordered_set(&self) -> bool {
        matches!(self.name, "mode" | "percentile_cont" | "percentile_disc")
    }

    pub fn start(&self) -> Box<dyn Accumulator> {
        (self.definition.body)(self)
    }
}

/// One group's state. It skips NULLs itself where the aggregate does.
pub trait Accumulator: Any {
    fn update(&mut self, cx: &dyn Context, args: &[Value]) -> Result<()>;
    /// The result so far. More rows may follow, as in a window.
    fn finish(&self) -> Result<Value>;

    /// Tells an ordered-set aggregate how many rows it is about to get, none of which is NULL.
    fn expect_rows(&mut self, _count: usize) {}

    /// Whether [`Accumulator::merge`] works. It doesn't where it would round differently.
    fn can_merge(&self) -> bool {
        false
    }

    /// Takes in the rows of another state of the same aggregate, as if they came next.
    fn merge(&mut self, _later: &dyn Accumulator) -> Result<()> {
        unreachable!("this aggregate can't merge")
    }
}

/// The argument of [`Accumulator::merge`] in its own type.
pub(crate) fn same_kind<A: Accumulator>(state: &dyn Accumulator) -> &A {
    (state as &dyn Any).downcast_ref().expect("states of one aggregate have one type")
}
