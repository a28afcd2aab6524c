//! Chooses among the overloads of a function or operator, by the steps that PostgreSQL's manual
//! gives under "Type Conversion".

use crate::cast::{is_implicit, unify};
use crate::{Category, Result, SqlError, SqlState, Type, sql_error};

/// One overload. Its types may be pseudo-types such as [`Type::AnyElement`].
#[derive(Clone, Copy, Debug)]
pub struct Signature<'a> {
    pub params: &'a [Type],
    pub result: Type,
    /// The last parameter repeats, one or more times.
    pub variadic: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overload {
    /// Which candidate.
    pub index: usize,
    /// Cast each argument to this, implicitly.
    pub arg_types: Vec<Type>,
    pub result: Type,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Syntax {
    Function,
    Operator,
}

/// What a call makes of the two families of polymorphic types.
struct Binding {
    element: Option<Type>,
    /// The array argument itself, which may be an `int2vector`.
    array: Option<Type>,
    compatible: Type,
}

impl Signature<'_> {
    fn takes(&self, count: usize) -> bool {
        count == self.params.len() || (self.variadic && count > self.params.len())
    }

    /// The type that each of so many arguments is passed as, if it takes that many.
    pub fn params_for(&self, count: usize) -> Option<Vec<Type>> {
        self.takes(count).then(|| (0..count).map(|at| self.param(at)).collect())
    }

    fn param(&self, index: usize) -> Type {
        self.params[index.min(self.params.len() - 1)]
    }

    /// Pairs each argument with its parameter.
    fn pairs(&self, args: &[Type]) -> impl Iterator<Item = (Type, Type)> {
        args.iter().enumerate().map(|(index, arg)| (*arg, self.param(index)))
    }

    /// `None` if the arguments can't be passed.
    fn bind(&self, args: &[Type]) -> Option<Binding> {
        let (mut element, mut array, mut compatibles) = (None, None, Vec::new());
        for (arg, param) in self.pairs(args).filter(|pair| pair.0 != Type::Unknown) {
            let mut agrees = |ty: Type| *element.get_or_insert(ty) == ty;
            let fits = match param {
                Type::AnyElement => agrees(arg),
                Type::AnyNonArray => arg.element().is_none() && agrees(arg),
                Type::AnyEnum => matches!(arg, Type::Enum(_)) && agrees(arg),
                Type::AnyArray => agrees(arg.element()?) && *array.get_or_insert(arg) == arg,
                Type::AnyCompatible | Type::AnyCompatibleArray => {
                    compatibles.push(if param == Type::AnyCompatible {
                        arg
                    } else {
                        arg.element()?
                    });
                    true
                }
                _ => is_implicit(arg, param),
            };
            fits.then_some(())?;
        }
        if self.params.contains(&Type::AnyEnum) && !matches!(element, Some(Type::Enum(_))) {
            return None;
        }
        let compatible = unify(compatibles.iter().copied()).ok()?;
        let all_fit = compatibles.iter().all(|ty| is_implicit(*ty, compatible));
        all_fit.then_some(Binding { element, array, compatible })
    }
}

impl Binding {
    fn concrete(&self, ty: Type) -> Result<Type> {
        let element = || {
            self.element.ok_or_else(|| {
                sql_error!(
                    DATATYPE_MISMATCH,
                    "could not determine polymorphic type because input has type unknown"
                )
            })
        };
        let array_of = |element: Type| {
            element.array().ok_or_else(|| match element {
                Type::Array(_) => crate::array::multidimensional(),
                _ => sql_error!(
                    UNDEFINED_OBJECT,
                    "could not find array type for data type {element}"
                ),
            })
        };
        match ty {
            Type::AnyElement | Type::AnyNonArray | Type::AnyEnum => element(),
            Type::AnyArray => self.array.map_or_else(|| array_of(element()?), Ok),
            Type::AnyCompatible => Ok(self.compatible),
            Type::AnyCompatibleArray => array_of(self.compatible),
            _ => Ok(ty),
        }
    }
}

type Candidate<'a> = (usize, Signature<'a>);

/// Keeps the candidates with the most arguments that `counts` accepts.
fn keep_best(viable: &mut Vec<Candidate<'_>>, args: &[Type], counts: fn(Type, Type) -> bool) {
    let score = |candidate: &Candidate<'_>| {
        let known = candidate.1.pairs(args).filter(|pair| pair.0 != Type::Unknown);
        known.filter(|(arg, param)| counts(*arg, *param)).count()
    };
    let best = viable.iter().map(score).max();
    viable.retain(|candidate| Some(score(candidate)) == best);
}

/// Gives each unknown argument a category, strings first, and keeps the candidates that take it.
fn keep_best_for_unknowns(viable: &mut Vec<Candidate<'_>>, args: &[Type]) {
    let mut kept = viable.clone();
    for index in (0..args.len()).filter(|index| args[*index] == Type::Unknown) {
        let params = || viable.iter().map(|candidate| candidate.1.param(index));
        let first = viable[0].1.param(index).category();
        let category = match () {
            () if params().any(|param| param.category() == Category::String) => Category::String,
            () if params().all(|param| param.category() == first) => first,
            () => return,
        };
        let preferred = params().any(|param| param.category() == category && param.is_preferred());
        kept.retain(|candidate| {
            let param = candidate.1.param(index);
            param.category() == category && (param.is_preferred() || !preferred)
        });
    }
    if !kept.is_empty() {
        *viable = kept;
    }
}

/// The best candidate, or the SQLSTATE that says why there is none.
fn choose<'a>(
    syntax: Syntax,
    args: &[Type],
    candidates: impl Iterator<Item = Candidate<'a>> + Clone,
) -> Result<Candidate<'a>, SqlState> {
    let exact = match (syntax, args) {
        (Syntax::Operator, &[Type::Unknown, known] | &[known, Type::Unknown]) => &[known, known],
        _ => args,
    };
    let fits = |candidate: &Candidate<'_>| candidate.1.bind(args).is_some();
    if let Some(found) = candidates.clone().find(|each| each.1.params == exact && fits(each)) {
        return Ok(found);
    }
    let mut viable: Vec<_> = candidates.filter(fits).collect();
    if viable.is_empty() {
        return Err(SqlState::UNDEFINED_FUNCTION);
    }
    keep_best(&mut viable, args, |arg, param| arg == param);
    keep_best(&mut viable, args, |arg, param| {
        arg == param || (param.is_preferred() && param.category() == arg.category())
    });
    keep_best_for_unknowns(&mut viable, args);
    let known = || args.iter().filter(|arg| **arg != Type::Unknown);
    if viable.len() > 1
        && let Some(first) = known().next()
        && known().all(|arg| arg == first)
    {
        viable.retain(|candidate| candidate.1.bind(&vec![*first; args.len()]).is_some());
    }
    match viable[..] {
        [only] => Ok(only),
        _ => Err(SqlState::AMBIGUOUS_FUNCTION),
    }
}

fn no_choice(state: SqlState, syntax: Syntax, name: &str, args: &[Type]) -> SqlError {
    let problem =
        if state == SqlState::UNDEFINED_FUNCTION { "does not exist" } else { "is not unique" };
    let message = match (syntax, args) {
        (Syntax::Operator, [left, right]) => format!("operator {problem}: {left} {name} {right}"),
        (Syntax::Operator, [operand]) => format!("operator {problem}: {name} {operand}"),
        _ => {
            let args: Vec<_> = args.iter().map(Type::to_string).collect();
            format!("function {name}({}) {problem}", args.join(", "))
        }
    };
    SqlError::new(state, message).with_hint("You might need to add explicit type casts.")
}

pub(crate) fn resolve<'a>(
    syntax: Syntax,
    name: &str,
    args: &[Type],
    signatures: impl Iterator<Item = Signature<'a>> + Clone,
) -> Result<Overload> {
    let candidates = signatures.enumerate().filter(|candidate| candidate.1.takes(args.len()));
    let (index, signature) =
        choose(syntax, args, candidates).map_err(|state| no_choice(state, syntax, name, args))?;
    let binding = signature.bind(args).expect("the chosen overload takes the arguments");
    let arg_types = signature.pairs(args).map(|(arg, param)| match param {
        Type::Any => Ok(arg),
        _ => binding.concrete(param),
    });
    let arg_types = arg_types.collect::<Result<_>>()?;
    Ok(Overload { index, arg_types, result: binding.concrete(signature.result)? })
}

/// Picks among the overloads of a function as PostgreSQL does (`42883`, `42725`).
pub fn resolve_overload(
    name: &str,
    args: &[Type],
    candidates: &[Signature<'_>],
) -> Result<Overload> {
    resolve(Syntax::Function, name, args, candidates.iter().copied())
}

/// Like [`resolve_overload`], but it gives only the position, and so needs no type for an unknown.
pub fn choose_overload(name: &str, args: &[Type], candidates: &[Signature<'_>]) -> Result<usize> {
    let fitting = candidates.iter().copied().enumerate().filter(|it| it.1.takes(args.len()));
    let chosen = choose(Syntax::Function, args, fitting);
    chosen.map(|it| it.0).map_err(|state| no_choice(state, Syntax::Function, name, args))
}
