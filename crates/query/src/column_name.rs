//! The names that PostgreSQL gives columns that have no alias.

use baton_syntax::ast;
use baton_values::{Text, parse_type};

/// Gives the name of a subquery's column, where it takes the binder to know it.
type Known<'a> = &'a dyn Fn(&ast::Query) -> Option<Text>;

/// A name, and whether it outranks that of a type or CASE.
fn column_name(expr: &ast::Expr, known: Known<'_>) -> Option<(Text, bool)> {
    use ast::Expr::*;
    let column_name = |expr: &ast::Expr| column_name(expr, known);
    let strong = |name: &str| Some((name.into(), true));
    let type_name = |written: &ast::TypeName| {
        let name = match &written.base {
            ast::BaseType::Named(name, _) => name.name.as_str(),
            ast::BaseType::Keywords(_) => {
                parse_type(&written.element().to_string()).ok()??.0.name()
            }
        };
        Some((name.into(), false))
    };
    let or_weak = |inner: Option<&ast::Expr>, weak: Option<(Text, bool)>| {
        inner.and_then(column_name).filter(|found| found.1).or(weak)
    };
    match expr {
        Column(parts) | Star(parts, _) => strong(&parts.last()?.name),
        Access(root, path) => {
            let mut fields = path.iter().rev().filter_map(|access| match access {
                ast::Access::Field(field) => strong(&field.name),
                _ => None,
            });
            fields.next().or_else(|| column_name(root))
        }
        Nested(inner) | Placed(inner, _) | Collate(inner, _) => column_name(inner),
        Call(call) => strong(&call.name.name),
        Cast(value, ty) => or_weak(Some(value), type_name(ty)),
        Case { otherwise, .. } => or_weak(otherwise.as_deref(), Some(("case".into(), false))),
        Overlaps(_) => strong("overlaps"),
        AtTimeZone(..) => strong("timezone"),
        Array(_) | Subquery(ast::SubqueryKind::Array, _) => strong("array"),
        Row { .. } => strong("row"),
        Subquery(ast::SubqueryKind::Exists, _) => strong("exists"),
        Subquery(ast::SubqueryKind::Scalar, query) if let Some(name) = known(query) => {
            Some((name, true))
        }
        Subquery(ast::SubqueryKind::Scalar, query) => match &query.leftmost().body {
            ast::Body::Select(select) => {
                let ast::Target { expr, alias, span: _ } = select.targets.first()?;
                Some((alias.clone().unwrap_or_else(|| derived_name(expr)), true))
            }
            _ => strong("column1"),
        },
        _ => None,
    }
}

/// The name as far as the text alone tells it, which it doesn't for `(SELECT * FROM t)`.
pub fn derived_name(expr: &ast::Expr) -> Text {
    bound_name(expr, &|_| None)
}

pub(crate) fn bound_name(expr: &ast::Expr, known: Known<'_>) -> Text {
    column_name(expr, known).map_or("?column?".into(), |(name, _)| name)
}
