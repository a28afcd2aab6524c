//! Bound expressions: typed, with every name resolved to a slot of the statement's frame.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU32;
use std::sync::Arc;

use baton_catalog::Declared;
use baton_catalog::Routine;
use baton_values::meter::{spend, spend_bytes};
use baton_values::{
    Cast, CastContext, Comparison, Function, NO_TYPMOD, Oid, SqlError, Text, Type, Typmod, Value,
    Volatility,
};

use super::Collated;
use crate::{CallTypes, SessionFunction};

/// A place in the frame, the one array in which a running statement keeps its current values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub usize);

/// A position in the statement's list of subqueries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubqueryId(pub usize);

/// The names and types of a record's fields.
pub type Shape = Arc<[(Text, Type)]>;

/// Copying, comparing and searching one count on the meter. Most ways in which a short text can
/// keep the binder or the planner busy pass through those.
#[derive(Debug)]
pub struct Expr {
    pub kind: Kind,
    pub ty: Type,
    pub typmod: Typmod,
    /// See [`Expr::declared`].
    pub domain: Option<NonZeroU32>,
    pub collation: Collated,
}

impl Clone for Expr {
    fn clone(&self) -> Self {
        spend(8);
        Self { kind: self.kind.clone(), ..*self }
    }
}

impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        self.same_as(other) && (self.ty, self.typmod) == (other.ty, other.typmod)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    Const(Constant),
    Param(usize),
    Slot(Slot),
    /// The value that the nearest [`Op::With`] or [`Op::Quantified`] computed once.
    Subject,
    /// The element that the nearest [`Op::Quantified`] or [`Op::Constrain`] is testing.
    Element,
    Apply(Op, Vec<Expr>),
    Subquery(Box<SubqueryUse>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    Cast(Cast),
    /// Takes a string as input: see [`Declared::read`].
    Read(Declared),
    /// Fits the argument to a type modifier.
    Fit(Type, Typmod, CastContext),
    /// The first argument, unless it breaks a rule. Each of the others is one rule's condition.
    Constrain(Arc<[DomainRule]>),
    Call(Box<Function>),
    /// A comparison that follows the order of values, so an index or a hash can serve it.
    Compare(Comparison),
    /// A function that the session computes. It may wait.
    Session(&'static SessionFunction),
    /// A user's function or procedure. It waits.
    Routine(Arc<RoutineCall>),
    /// A column's default from this sequence.
    NextValue(Oid, Option<baton_catalog::Identity>),
    /// A number that the statement has not used yet.
    Serial,
    And,
    Or,
    Not,
    IsNull,
    /// `IS TRUE` or `IS FALSE`.
    Is(bool),
    /// `IS NULL` (true) or `IS NOT NULL` (false) on a record, which tests every field.
    FieldsNull(bool),
    /// Pairs of condition and result, and then the `ELSE` result.
    Case,
    Coalesce,
    Greatest,
    Least,
    /// Computes the first argument as the [`Kind::Subject`] of the second.
    With,
    /// `ANY` or `ALL`: a subject, an array, and a test of the subject against an element.
    Quantified {
        all: bool,
    },
    /// Whether the first argument equals an element of the second, which [`make_set`] made.
    /// With `rows`, both are records that compare field by field.
    InSet {
        rows: bool,
    },
    /// The set of an array that is the same throughout a run, and so is made once. Each has a number.
    FixedSet(usize),
    Array,
    /// A row constructor, which is compared field by field.
    Row(Shape),
    /// All the columns of an item in FROM. It is compared as one value, in which NULLs are equal.
    WholeRow(Shape),
    Field(usize),
    /// The array of one field of each record in an array.
    FieldOfEach(usize),
    Subscript,
    /// The array, and then whichever bounds are given.
    Slice {
        from: bool,
        to: bool,
    },
}

impl Op {
    /// Whether it calls a function whose result is NULL if any argument is.
    pub fn is_strict_call(&self) -> bool {
        match self {
            Op::Call(function) => function.strict,
            Op::Session(function) => function.strict,
            Op::Routine(call) => call.routine.strict && !call.routine.returns_set,
            _ => false,
        }
    }
}

#[derive(Clone, Debug)]
pub struct RoutineCall {
    pub routine: Arc<Routine>,
    pub types: CallTypes,
}

impl PartialEq for RoutineCall {
    fn eq(&self, other: &Self) -> bool {
        self.routine.oid == other.routine.oid && self.types == other.types
    }
}

/// Where in a value a domain's condition applies, and what is raised if it is false there.
#[derive(Debug, PartialEq)]
pub struct DomainRule {
    pub path: Vec<Part>,
    /// Whether the condition may have to wait.
    pub waits: bool,
    pub violation: SqlError,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    EachItem,
    Field(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub struct SubqueryUse {
    pub id: SubqueryId,
    /// The slots of enclosing queries that it reads.
    pub outer: Vec<Slot>,
    /// If not empty, its tree reads these instead, which get the values of `outer` while it runs.
    pub known_as: Vec<Slot>,
    /// No result of it may be used twice. One that is not correlated runs once, whatever it calls.
    pub volatile: bool,
    /// The `ANY`, `ALL` or `IN` around it reads it row by row, and stops at the one that decides. The binder
    /// sets this where PostgreSQL can't hash, and the first pass keeps it only where the difference shows.
    pub is_searched: bool,
}

/// A value that equals another only if nothing can tell them apart, unlike `1.0` and `1.00`.
#[derive(Clone, Debug)]
pub struct Constant(pub Value);

impl PartialEq for Constant {
    fn eq(&self, other: &Self) -> bool {
        identical(&self.0, &other.0)
    }
}

pub fn identical(a: &Value, b: &Value) -> bool {
    use Value::*;
    let has_one_form = matches!(
        a,
        Null | Bool(_) | Int(_) | Text(_) | Bytea(_) | Uuid(_) | Date(_) | Timestamp(_) | Enum(_)
    );
    a == b && (has_one_form || format!("{a:?}") == format!("{b:?}"))
}

/// Whether a value is NULL or, with `rows`, has a NULL field.
pub fn has_null(value: &Value, rows: bool) -> bool {
    match value {
        Value::Record(record) if rows => record.fields.iter().any(Value::is_null),
        other => other.is_null(),
    }
}

/// An array without duplicates and in order, except that whatever has a NULL comes last.
pub fn make_set(items: Vec<Value>, rows: bool) -> Value {
    Value::array(sort_set(items, rows))
}

/// The items of [`make_set`].
pub fn sort_set(mut items: Vec<Value>, rows: bool) -> Vec<Value> {
    items.sort_unstable_by(|a, b| match (a, b) {
        // An array may have millions, and must be sorted in one turn.
        (Value::Text(a), Value::Text(b)) => {
            spend_bytes(a.len());
            a.cmp(b)
        }
        _ => (has_null(a, rows), a).cmp(&(has_null(b, rows), b)),
    });
    items.dedup();
    items
}

impl Expr {
    pub fn new(kind: Kind, ty: Type) -> Self {
        Self { kind, ty, typmod: NO_TYPMOD, domain: None, collation: Collated::implied(None, ty) }
    }

    pub fn constant(value: impl Into<Value>, ty: Type) -> Self {
        Self::new(Kind::Const(Constant(value.into())), ty)
    }

    pub fn null(ty: Type) -> Self {
        Self::constant(Value::Null, ty)
    }

    pub fn slot(slot: Slot, ty: Type) -> Self {
        Self::new(Kind::Slot(slot), ty)
    }

    pub fn apply(op: Op, args: Vec<Expr>, ty: Type) -> Self {
        let collation = Collated::derived(ty, &args);
        Self::new(Kind::Apply(op, args), ty).collated(collation)
    }

    /// An operation whose result is boolean.
    pub fn test(op: Op, args: impl Into<Vec<Expr>>) -> Self {
        Self::apply(op, args.into(), Type::Bool)
    }

    pub fn negated_if(self, negated: bool) -> Self {
        if negated { Self::test(Op::Not, [self]) } else { self }
    }

    pub fn into_not_null_test(self) -> Self {
        Self::test(Op::IsNull, [self]).negated_if(true)
    }

    #[must_use]
    pub fn with_typmod(self, typmod: Typmod) -> Self {
        Self { typmod, ..self }
    }

    /// It has a domain if it is known to be a value of one, as a column or the result of a cast is.
    pub fn declared(&self) -> Declared {
        Declared { ty: self.ty, typmod: self.typmod, domain: self.domain.map(NonZeroU32::get) }
    }

    #[must_use]
    pub fn declared_as(self, Declared { ty, typmod, domain }: Declared) -> Self {
        Self { ty, typmod, domain: domain.and_then(NonZeroU32::new), ..self }
    }

    /// Moves the expression out, leaving NULL.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::null(self.ty))
    }

    pub fn as_slot(&self) -> Option<Slot> {
        match self.kind {
            Kind::Slot(slot) => Some(slot),
            _ => None,
        }
    }

    pub fn as_constant(&self) -> Option<&Value> {
        match &self.kind {
            Kind::Const(constant) => Some(&constant.0),
            _ => None,
        }
    }

    pub fn args(&self) -> &[Expr] {
        match &self.kind {
            Kind::Apply(_, args) => args,
            _ => &[],
        }
    }

    pub fn args_mut(&mut self) -> &mut [Expr] {
        match &mut self.kind {
            Kind::Apply(_, args) => args,
            _ => &mut [],
        }
    }

    /// Whether it is the test of a plain `= ANY`.
    pub fn is_element_equality(&self) -> bool {
        matches!(&self.kind, Kind::Apply(Op::Compare(Comparison::Eq), operands)
            if operands[0].kind == Kind::Subject && operands[1].kind == Kind::Element)
    }

    /// Whether both compute the same value, whatever type it is labelled with.
    pub fn same_as(&self, other: &Expr) -> bool {
        spend(1);
        self.kind == other.kind
    }

    /// A hash of their leaves, which equal lists of expressions share.
    pub fn fingerprint<'e>(exprs: impl Iterator<Item = &'e Expr>) -> u64 {
        let mut hasher = DefaultHasher::new();
        for expr in exprs {
            expr.any(&mut |part| {
                match &part.kind {
                    Kind::Const(Constant(value)) => value.hash(&mut hasher),
                    Kind::Param(at) | Kind::Slot(Slot(at)) => at.hash(&mut hasher),
                    Kind::Subquery(subquery) => subquery.id.0.hash(&mut hasher),
                    Kind::Apply(..) | Kind::Subject | Kind::Element => {}
                }
                false
            });
        }
        hasher.finish()
    }

    /// Whether `test` holds for this expression or any part of it, outside subqueries.
    pub fn any(&self, test: &mut impl FnMut(&Expr) -> bool) -> bool {
        spend(1);
        test(self) || self.args().iter().any(|arg| arg.any(test))
    }

    /// Whether `test` holds for any slot that it reads, those that subqueries read included.
    pub fn reads(&self, mut test: impl FnMut(Slot) -> bool) -> bool {
        self.any(&mut |part| match &part.kind {
            Kind::Slot(slot) => test(*slot),
            Kind::Subquery(subquery) => {
                spend(subquery.outer.len());
                subquery.outer.iter().any(|slot| test(*slot))
            }
            _ => false,
        })
    }

    pub fn each_slot(&self, mut visit: impl FnMut(Slot)) {
        self.reads(|slot| {
            visit(slot);
            false
        });
    }

    /// Visits the subqueries that it uses, apart from those within them.
    pub fn each_subquery(&self, mut visit: impl FnMut(SubqueryId)) {
        self.any(&mut |part| {
            if let Kind::Subquery(used) = &part.kind {
                visit(used.id);
            }
            false
        });
    }

    pub fn volatility(&self) -> Volatility {
        spend(1);
        self.args().iter().map(Expr::volatility).fold(self.own_volatility(), Ord::max)
    }

    fn own_volatility(&self) -> Volatility {
        match &self.kind {
            Kind::Apply(Op::Call(function), _) => function.volatility,
            Kind::Apply(Op::Session(function), _) => function.volatility,
            Kind::Apply(Op::Routine(call), _) => call.routine.volatility,
            Kind::Apply(Op::Cast(cast), _) => cast.volatility(),
            Kind::Apply(Op::Read(_), _) => Volatility::Stable,
            Kind::Apply(Op::NextValue(..) | Op::Serial, _) => Volatility::Volatile,
            Kind::Subquery(subquery) if subquery.volatile => Volatility::Volatile,
            Kind::Subquery(_) => Volatility::Stable,
            _ => Volatility::Immutable,
        }
    }

    /// Whether its text has a volatile function, even in a subquery that runs once.
    pub fn calls_volatile(&self, subqueries: &[super::Subquery]) -> bool {
        self.any(&mut |part| match &part.kind {
            Kind::Subquery(used) => subqueries[used.id.0].calls_volatile,
            _ => part.own_volatility() == Volatility::Volatile,
        })
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility() == Volatility::Volatile
    }

    /// Whether constants and parameters alone decide its value.
    pub fn is_fixed(&self) -> bool {
        !(self.reads(|_| true) || self.may_wait() || self.is_volatile())
    }

    /// Whether computing it may have to wait for a subquery or the session.
    pub fn may_wait(&self) -> bool {
        self.any(&mut |part| {
            matches!(
                part.kind,
                Kind::Subquery(_)
                    | Kind::Apply(
                        Op::Session(_) | Op::Routine(_) | Op::NextValue(..) | Op::Serial,
                        _
                    )
            )
        })
    }

    /// The user's routine that it is a call of.
    pub fn as_routine(&self) -> Option<&RoutineCall> {
        match &self.kind {
            Kind::Apply(Op::Routine(call), _) => Some(call),
            _ => None,
        }
    }

    /// Whether it calls a user's routine, outside subqueries.
    pub fn runs_code(&self) -> bool {
        self.any(&mut |part| part.as_routine().is_some())
    }

    /// Whether computing it may turn a `regclass` or its kin into a name, or a name into one.
    pub fn names_relations(&self) -> bool {
        let is_relation = |expr: &Expr| expr.ty.names_listed_objects();
        self.any(&mut |part| match &part.kind {
            Kind::Apply(Op::Session(_) | Op::Compare(_), _) => false,
            Kind::Apply(Op::Call(function), _) if function.name == "format_type" => true,
            Kind::Apply(_, args) => is_relation(part) || args.iter().any(is_relation),
            _ => false,
        })
    }

    /// Whether it is small, and gives the same value if it is written out twice.
    pub fn is_cheap_to_repeat(&self) -> bool {
        let mut parts = 0;
        let large = self.any(&mut |part| {
            parts += 1;
            parts > 12 || matches!(part.kind, Kind::Subquery(_))
        });
        !large && !self.is_volatile()
    }

    /// Replaces the slots for which `with` has an expression. Subqueries are left as they are.
    pub fn substitute(&mut self, with: &impl Fn(Slot) -> Option<Expr>) {
        spend(1);
        match self.as_slot().and_then(with) {
            Some(replacement) => self.kind = replacement.kind,
            None => self.args_mut().iter_mut().for_each(|arg| arg.substitute(with)),
        }
    }

    /// Appends the conditions that this one joins with AND, leaving out TRUE.
    pub fn split_into(self, conditions: &mut Vec<Expr>) {
        match self.kind {
            Kind::Apply(Op::And, args) => {
                args.into_iter().for_each(|arg| arg.split_into(conditions));
            }
            Kind::Const(Constant(Value::Bool(true))) => {}
            _ => conditions.push(self),
        }
    }

    pub fn into_conditions(self) -> Vec<Expr> {
        let mut conditions = Vec::new();
        self.split_into(&mut conditions);
        conditions
    }
}
