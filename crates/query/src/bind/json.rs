//! `json_to_record` and its kin, whose columns are defined where they are called.

use baton_syntax::ast;
use baton_values::{RECORD_FIELD, Result, Type, sql_error};

use super::scope::Source;
use super::{Binder, Output};
use crate::plan::{Expr, Node, Operator};

/// The type of such a function's argument, and whether that is an array of objects.
pub(super) fn record_source(function: &str) -> Option<(Type, bool)> {
    Some(match function {
        "json_to_record" => (Type::Json, false),
        "jsonb_to_record" => (Type::Jsonb, false),
        "json_to_recordset" => (Type::Json, true),
        "jsonb_to_recordset" => (Type::Jsonb, true),
        _ => return None,
    })
}

impl Binder<'_, '_> {
    pub(super) fn json_records(
        &mut self,
        (ty, is_set): (Type, bool),
        args: Vec<Expr>,
        alias: Option<&ast::Alias>,
    ) -> Result<(Node, Vec<Output>)> {
        let json = match <[Expr; 1]>::try_from(args) {
            Ok([json]) if json.ty == ty || json.ty == Type::Unknown => self.coerce(json, ty)?,
            _ => return Err(sql_error!(UNDEFINED_FUNCTION, "this function takes one {ty}")),
        };
        let slot = self.new_slot(Source::Input);
        let node = if is_set {
            let (call, _) = self.set_call(&format!("{ty}_array_elements"), vec![json])?;
            Node::single().then(Operator::Expand { calls: vec![(slot, call)], ordinality: None })
        } else {
            Node::single().extend(vec![(slot, json)])
        };
        let undefined = || sql_error!(SYNTAX_ERROR, "a column definition list is required");
        let alias = alias.filter(|alias| !alias.types.is_empty()).ok_or_else(undefined)?;
        let mut columns = Vec::new();
        for (name, written) in alias.columns.iter().cloned().zip(&alias.types) {
            let target = self.written_type(written)?;
            let key = Expr::constant(name.clone(), Type::Text);
            let typmod = Expr::constant(target.typmod, Type::Int4);
            let args = vec![Expr::slot(slot, ty), key, Expr::null(target.ty), typmod];
            let field = self.scalar(RECORD_FIELD, args)?;
            let fitted = self.assign(field, (target.ty, target.typmod).into(), &name)?;
            columns.push(Output { expr: self.constrain(fitted, target)?, name, origin: None });
        }
        Ok((node, columns))
    }
}
