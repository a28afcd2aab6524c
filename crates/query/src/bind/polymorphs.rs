//! The domains that a call gives its polymorphic types.
//!
//! Overloads are resolved by base types. If all typed arguments of one polymorphic family also agree in
//! a domain, then the family's literals and parameters are read as that domain, and its results have it.

use baton_catalog::Declared;
use baton_values::{Result, Signature, Type};

use super::Binder;
use crate::plan::Expr;

/// The domain of `anyelement` and that of `anycompatible`, each with its array type's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Polymorphs([Option<Declared>; 2]);

/// A polymorphic type's place in [`Polymorphs`], and whether it is that family's array.
fn family(ty: Type) -> Option<(usize, bool)> {
    match ty {
        Type::AnyElement | Type::AnyNonArray => Some((0, false)),
        Type::AnyArray => Some((0, true)),
        Type::AnyCompatible => Some((1, false)),
        Type::AnyCompatibleArray => Some((1, true)),
        _ => None,
    }
}

impl Polymorphs {
    /// What a type that is `written` in a signature stands for, where its base type is `resolved`.
    pub fn declared(self, written: Declared, resolved: Type) -> Declared {
        match family(written.ty).and_then(|(at, is_array)| Some((self.0[at]?, is_array))) {
            Some((item, true)) => {
                Declared { ty: resolved, domain: item.domain.map(|oid| oid + 1), ..item }
            }
            Some((domain, false)) => domain,
            None if written.ty == resolved => written,
            None => resolved.into(),
        }
    }
}

impl Binder<'_, '_> {
    pub(super) fn polymorphs<'x>(
        &self,
        params: &[Type],
        args: impl IntoIterator<Item = &'x Expr>,
    ) -> Polymorphs {
        let mut found = [None; 2];
        for (param, arg) in params.iter().zip(args).filter(|(_, arg)| arg.ty != Type::Unknown) {
            let Some((at, is_array)) = family(*param) else { continue };
            let domain = arg.declared().domain.and_then(|oid| {
                let directory = self.env.access().directory();
                let whole = directory.declared(oid)?;
                let item = if is_array { whole.element(&directory)? } else { whole };
                item.domain.map(|_| item)
            });
            let agrees = found[at].is_none_or(|earlier| earlier == domain);
            found[at] = Some(domain.filter(|_| agrees));
        }
        Polymorphs(found.map(Option::flatten))
    }

    /// Gives an untyped argument the domain of its polymorphic parameter, if that has one.
    pub(super) fn read_polymorph(
        &mut self,
        arg: &mut Expr,
        polymorphs: Polymorphs,
        (param, resolved): (Type, Type),
    ) -> Result<()> {
        let to = polymorphs.declared(param.into(), resolved);
        if arg.ty == Type::Unknown && to.domain.is_some() {
            *arg = self.lend_domain(arg.take(), to)?.declared_as(resolved.into());
        }
        Ok(())
    }

    /// Converts the arguments of a built-in overload to `types`, and gives the type of its `result`.
    pub(super) fn pass(
        &mut self,
        mut args: Vec<Expr>,
        signature: Signature<'_>,
        (types, result): (&[Type], Type),
    ) -> Result<(Vec<Expr>, Declared)> {
        let polymorphs = self.polymorphs(signature.params, &args);
        for (arg, (param, ty)) in args.iter_mut().zip(signature.params.iter().zip(types)) {
            self.read_polymorph(arg, polymorphs, (*param, *ty))?;
        }
        Ok((self.coerce_each(args, types)?, polymorphs.declared(signature.result.into(), result)))
    }
}
