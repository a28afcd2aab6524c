//! Fixes the meaning of dates and times in text that is to be stored.
//!
//! `'2024-01-01'` as a `timestamptz` depends on the session's time zone, and `'today'` on the
//! clock. PostgreSQL reads them once, when the definition is made. Stored text is read again by
//! each session, so two writers could disagree on which rows a partial index holds. Each such
//! literal is therefore replaced by its value, spelled with its offset.

use std::ops::ControlFlow;

use baton_query::resolve_type;
use baton_values::{Category, Result, Type, parse_text, to_text};
use sqlparser::ast::{self, DataType, Expr, Value, VisitMut, visit_expressions_mut};

use super::{Env, view};

/// `as_query` makes a query around a tree, from which the binder can tell a literal's type.
pub(super) async fn fix<T: VisitMut + Clone>(
    env: &Env,
    tree: &mut T,
    as_query: impl AsyncFn(&T) -> Result<Box<ast::Query>>,
) -> Result<()> {
    let mut literals = Vec::new();
    each_string(tree, |value, declared| {
        literals.push((value.clone().into_string(), declared.cloned()))
    });
    for (number, (text, declared)) in literals.into_iter().enumerate() {
        let text = text.expect("it is a string");
        let times = [Type::Timestamptz, Type::Array(Type::Timestamptz.oid())];
        if times.iter().all(|ty| parse_text(&**env, *ty, &text).is_err()) {
            continue;
        }
        let ty = match declared {
            Some(declared) => resolve_type(&**env, &declared)?.0,
            // A parameter in its place gets the type that the literal does. If the tree doesn't
            // bind, the literal has no such type, or the caller is about to report a real fault.
            None => {
                let mut probe = tree.clone();
                replace(&mut probe, number, Value::Placeholder("$1".into()));
                match view::plan(env, as_query(&probe).await?).await {
                    Ok(plan) => plan.prepared.parameters()[0],
                    Err(error) if error.state.code().starts_with("42") => continue,
                    Err(error) => return Err(error),
                }
            }
        };
        if ty.element().unwrap_or(ty).category() == Category::DateTime {
            let value = parse_text(&**env, ty, &text)?;
            replace(tree, number, Value::SingleQuotedString(to_text(&**env, ty, &value)));
        }
    }
    Ok(())
}

/// Visits each string literal, with the type that is written before it, if one is.
fn each_string(tree: &mut impl VisitMut, mut visit: impl FnMut(&mut Value, Option<&DataType>)) {
    let _ = visit_expressions_mut(tree, |expr| {
        let (value, declared) = match expr {
            Expr::Value(literal) => (&mut literal.value, None),
            Expr::TypedString(typed) => (&mut typed.value.value, Some(&typed.data_type)),
            _ => return ControlFlow::<()>::Continue(()),
        };
        if value.clone().into_string().is_some() {
            visit(value, declared);
        }
        ControlFlow::Continue(())
    });
}

fn replace(tree: &mut impl VisitMut, number: usize, with: Value) {
    let mut numbers = 0..;
    each_string(tree, |value, _| {
        if numbers.next() == Some(number) {
            value.clone_from(&with);
        }
    });
}
