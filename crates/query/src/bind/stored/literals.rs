//! Records how quoted literals were read, so that a replay gives them the same types and values.

use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{Declared, Meaning};
use baton_model::Level;
use baton_syntax::ast::Span;
use baton_values::{
    Cast, CastContext, NO_TYPMOD, Result, Text, Type, Value, apply_typmod, revised,
};

use crate::bind::Binder;
use crate::plan::{Expr, identical};

impl Binder<'_, '_> {
    /// A quoted literal. In stored text, it has the type and the value that it was first given.
    pub(in crate::bind) fn quoted(&mut self, text: &Text, written: Span) -> Expr {
        let Some(stored) = &mut self.stored else {
            return Expr::constant(text.clone(), Type::Unknown);
        };
        let bytes = written.bytes();
        if let Some(Meaning::Constant { readings, is_cast }) = stored.recorded(bytes.start)
            && let [(ty, value)] = &readings[..]
        {
            let constant = Expr::constant(value.clone(), *ty);
            if let (Value::Array(items), Some(Type::Interval), false) =
                (value, ty.element(), is_cast)
            {
                stored.literals.insert(Arc::as_ptr(items).cast(), (text.clone(), bytes));
            }
            return constant;
        }
        stored.notes.iter_mut().for_each(|notes| _ = notes.readings.remove(&bytes.start));
        // A short text would be kept inline, where it has no lasting address.
        let mut literal = Text::with_capacity(text.len().max(Text::INLINE_LIMIT + 1));
        literal.push_str(text);
        stored.literals.insert(literal.as_ptr(), (literal.clone(), bytes));
        Expr::constant(literal, Type::Unknown)
    }

    /// Gives a literal its type by means of `read`, unless that has been done once and for all.
    pub(in crate::bind) fn read_literal(
        &mut self,
        literal: Value,
        (ty, context): (Type, CastContext),
        read: impl FnOnce(Value) -> Result<Value>,
    ) -> Result<Value> {
        let (Some(stored), Value::Text(text)) = (&self.stored, &literal) else {
            return read(literal);
        };
        let Some(bytes) = stored.literals.get(&text.as_ptr()).map(|(_, bytes)| bytes.clone())
        else {
            return read(literal);
        };
        let known = match stored.recorded(bytes.start) {
            Some(Meaning::Constant { readings, .. }) => &readings[..],
            _ => &[],
        };
        let known = Vec::from_iter(known.iter().filter(|it| it.0 == ty).map(|it| it.1.clone()));
        let env = self.env;
        let Some(recording) = self.recorder() else {
            let value = match &known[..] {
                [] => read(literal)?,
                [first, rest @ ..] if rest.iter().all(|it| identical(it, first)) => first.clone(),
                // It was compared with several values, whose domains have each read it in their own way.
                [first, ..] => {
                    let own =
                        read(literal).ok().filter(|now| known.iter().any(|it| identical(it, now)));
                    own.unwrap_or_else(|| first.clone())
                }
            };
            self.notes().into_iter().for_each(|notes| notes.read(bytes.clone(), ty, value.clone()));
            return Ok(value);
        };
        // Looking a relation up may wait, so its name is recorded, for the caller to replace.
        let (value, recorded) = match ty {
            Type::RegClass => (Value::Null, literal),
            _ if ty.element() == Some(Type::RegClass) => {
                let names = Cast { from: Type::Unknown, to: Type::TEXT_ARRAY };
                (Value::Null, names.apply(env, literal)?)
            }
            _ => read(literal).map(|value| (value.clone(), value))?,
        };
        let mut readings = match recording.marks.remove(&bytes.start).map(|mark| mark.meaning) {
            Some(Meaning::Constant { readings, .. }) => readings,
            _ => Vec::new(),
        };
        readings.retain(|(of, earlier)| *of != ty || !identical(earlier, &recorded));
        let place = readings.iter().position(|(of, _)| *of == ty).unwrap_or(readings.len());
        readings.insert(place, (ty, recorded));
        let is_cast = context == CastContext::Explicit;
        recording.mark(bytes, Meaning::Constant { readings, is_cast });
        Ok(value)
    }

    /// A quoted literal's text and its place in the stored text, if it may still be given a domain.
    pub(in crate::bind) fn open_literal(&self, literal: &Expr) -> Option<&(Text, Range<usize>)> {
        let address = match literal.as_constant()? {
            Value::Text(text) => text.as_ptr(),
            Value::Array(items) => Arc::as_ptr(items).cast(),
            _ => return None,
        };
        self.stored.as_ref()?.literals.get(&address)
    }

    /// An earlier release may have read a literal of intervals without the domain that it is now lent, and so
    /// recorded `{30}` as seconds. Fitting that to days would give zero, so its text is read again.
    pub(in crate::bind) fn reread_intervals(&mut self, expr: Expr, to: Declared) -> Result<Expr> {
        let literal = self.open_literal(&expr).filter(|_| to.typmod != NO_TYPMOD).cloned();
        let (Some((text, bytes)), Some(recorded)) = (literal, expr.as_constant()) else {
            return Ok(expr);
        };
        let fitted = || apply_typmod(recorded.clone(), to.ty, to.typmod, CastContext::Assignment);
        let now = to.read(self.env, &text).or_else(|_| fitted())?;
        let value = revised(self.env, Level::FOURTH, now, fitted)?;
        self.notes().into_iter().for_each(|notes| notes.read(bytes.clone(), to.ty, value.clone()));
        Ok(Expr::constant(value, to.ty).with_typmod(to.typmod))
    }

    /// The literal has been read as a domain, which no mark can say. With its reading recorded twice, it
    /// is untyped again in a replay, and gets that domain from its call.
    pub(in crate::bind) fn keep_domain_of_literal(&mut self, start: usize, domain: Declared) {
        if let Some(mark) = self.recorder().and_then(|it| it.marks.get_mut(&start))
            && let Meaning::Constant { readings, .. } = &mut mark.meaning
            && let [only] = &readings[..]
        {
            readings.push(only.clone());
        }
        if let Some(reading) = self.notes().and_then(|it| it.readings.get_mut(&start)) {
            reading.domain = domain.domain;
        }
    }
}
