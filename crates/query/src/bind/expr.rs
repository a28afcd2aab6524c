//! Scalar expressions.

use baton_catalog::Declared;
use baton_syntax::{Name, ast};
use baton_values::{Category, Result, SqlError, Text, Type, sql_error};

use super::compare::is_row;
use super::literal;
use super::{Binder, MAX_COLUMNS, Output, Place, refuse};
use crate::plan::{Collated, Expr, Op, SubqueryKind};

impl Binder<'_, '_> {
    pub(super) fn expr(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let mut bound = match expr {
            ast::Expr::Column(parts) if let Some(variable) = self.variable(parts)? => Ok(variable),
            ast::Expr::Column(parts) => self.written_column(parts),
            ast::Expr::Literal(literal) => self.literal(literal),
            ast::Expr::Parameter(number) => {
                self.numbered_variable(*number).unwrap_or_else(|| self.parameter(*number))
            }
            _ => self.nested(|binder| binder.compound(expr)),
        }?;
        if bound.domain.is_some() && !bound.collation.is_explicit {
            let declared = self.env.access().directory().collation_of(bound.declared());
            bound.collation = bound.collation.max(Collated::implied(declared, bound.ty));
        }
        Ok(bound)
    }

    pub(super) fn exprs<'x>(
        &mut self,
        exprs: impl IntoIterator<Item = &'x ast::Expr>,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    /// The columns that an item of a row stands for, if it is `*`, `table.*` or `(record).*`.
    pub(super) fn starred(&mut self, item: &ast::Expr) -> Result<Option<Vec<Output>>> {
        self.note_listed(item);
        let columns = match item.unnested() {
            ast::Expr::Star(name, _) if let Some((_, fields)) = self.row_variable(name)? => fields,
            ast::Expr::Star(table, span) => {
                let columns = match &table[..] {
                    [] if self.level().items.is_empty() => {
                        let message = "SELECT * with no tables specified is not valid";
                        return Err(sql_error!(SYNTAX_ERROR, "{message}"));
                    }
                    [] => self.all_columns(),
                    _ => self.item(&names(table))?.columns.clone(),
                };
                self.note_star((table, *span), !matches!(item, ast::Expr::Nested(_)), &columns);
                columns
            }
            ast::Expr::Access(root, path)
                if let [path @ .., ast::Access::AllFields] = &path[..] =>
            {
                let record = self.taking_rows_apart(true, |it| it.access(root, path))?;
                let fields = self.fields(&record)?;
                self.note_all_fields(&record);
                fields
            }
            _ => return Ok(None),
        };
        columns.iter().for_each(|column| self.mark_named(&column.expr));
        Ok(Some(columns))
    }

    /// The items of ROW or of a row of VALUES. `bind` takes those that don't end in `.*`.
    pub(super) fn row_items<T: From<Expr>>(
        &mut self,
        items: &[ast::Expr],
        bind: impl Fn(&mut Self, &ast::Expr) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut row = Vec::with_capacity(items.len());
        for item in items {
            match self.starred(item)? {
                Some(columns) => {
                    self.note_own_fields(item, &columns);
                    row.extend(columns.into_iter().map(|column| column.expr.into()));
                }
                None => row.push(bind(self, item)?),
            }
            if row.len() > MAX_COLUMNS {
                return Err(sql_error!(
                    TOO_MANY_COLUMNS,
                    "a row can have at most {MAX_COLUMNS} entries"
                ));
            }
        }
        Ok(row)
    }

    pub(super) fn boolean(&mut self, expr: &ast::Expr, construct: &str) -> Result<Expr> {
        let expr = self.expr(expr)?;
        self.argument(expr, Type::Bool, construct)
    }

    /// The conditions of a clause such as WHERE.
    pub(super) fn conditions(
        &mut self,
        expr: Option<&ast::Expr>,
        place: Place,
    ) -> Result<Vec<Expr>> {
        let Some(expr) = expr else { return Ok(Vec::new()) };
        Ok(self.in_place(place, |binder| binder.boolean(expr, place.name()))?.into_conditions())
    }

    fn compound(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        match expr {
            Column(_) | Literal(_) | Parameter(_) => self.expr(expr),
            Nested(inner) => self.expr(inner),
            Placed(inner, span) => self.placed(inner, *span),
            Default => Err(sql_error!(SYNTAX_ERROR, "DEFAULT is not allowed in this context")),
            Star(name, _) if let Some((row, _)) = self.row_variable(name)? => Ok(row),
            Star(table, written) => {
                self.note_reference(table);
                self.note_plain_row(table, *written);
                self.whole_row(&names(table))
            }
            Access(root, path) => self.access(root, path),
            Prefix(operator, operand) => {
                let operand = self.expr(operand)?;
                self.operator(operator, vec![operand])
            }
            Binary(left, operator, right) => {
                let left = self.expr(left)?;
                if let (true, Subquery(ast::SubqueryKind::Scalar, query)) =
                    (is_row(&left), &**right)
                {
                    return self.compare_with_row_query(left, operator, query);
                }
                let right = self.expr(right)?;
                self.binary(operator, left, right)
            }
            Not(operand) => Ok(self.boolean(operand, "NOT")?.negated_if(true)),
            And(terms) => self.junction(terms, Op::And, "AND"),
            Or(terms) => self.junction(terms, Op::Or, "OR"),
            Is { value, negated, test } => match test {
                ast::Test::Null => Ok(null_test(self.expr(value)?, !negated)),
                ast::Test::Unknown => Ok(null_test(self.boolean(value, "IS UNKNOWN")?, !negated)),
                ast::Test::True => self.truth(value, true, *negated),
                ast::Test::False => self.truth(value, false, *negated),
            },
            IsDistinct { left, negated, right } => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                Ok(self.not_distinct(left, right)?.negated_if(!negated))
            }
            Between { value, negated, symmetric, low, high, written } => {
                self.between([value, low, high], *negated, *symmetric, written)
            }
            InList { value, negated, list, written } => {
                self.in_list(value, list, *negated, written)
            }
            InQuery { value, negated, query } => {
                Ok(self.compare_with_query(value, "=", query, false)?.negated_if(*negated))
            }
            Like { value, negated, kind, pattern, escape } => {
                self.like(*kind, *negated, [value, pattern], escape.as_deref())
            }
            Quantified { value, operator, all, among } => {
                self.quantified(value, operator, among, *all)
            }
            Overlaps(ends) => {
                let ends = self.exprs(&**ends)?;
                self.scalar("overlaps", ends)
            }
            AtTimeZone(time, zone) => {
                let args = self.exprs([&**zone, time])?;
                self.scalar("timezone", args)
            }
            Cast(value, ty) => self.cast_expr(value, ty),
            Collate(value, collation) => self.collate(value, collation),
            Case { operand, branches, otherwise } => {
                self.case(operand.as_deref(), branches, otherwise.as_deref())
            }
            Array(elements) => self.array(elements, None),
            Row { fields, explicit: _ } => {
                let fields = self.row_items(fields, Self::expr)?;
                Ok(self.row(fields))
            }
            Subquery(ast::SubqueryKind::Scalar, query) => {
                self.subquery(query, SubqueryKind::Scalar)
            }
            Subquery(ast::SubqueryKind::Exists, query) => {
                self.subquery(query, SubqueryKind::Exists)
            }
            Subquery(ast::SubqueryKind::Array, query) => self.subquery(query, SubqueryKind::Array),
            Call(call) => self.function(call),
        }
    }

    fn truth(&mut self, arg: &ast::Expr, value: bool, negated: bool) -> Result<Expr> {
        let arg = self.boolean(arg, if value { "IS TRUE" } else { "IS FALSE" })?;
        Ok(Expr::test(Op::Is(value), [arg]).negated_if(negated))
    }

    /// A chain of ANDs or of ORs.
    fn junction(&mut self, terms: &[ast::Expr], op: Op, name: &str) -> Result<Expr> {
        let terms = terms.iter().map(|term| self.boolean(term, name));
        Ok(Expr::test(op, terms.collect::<Result<Vec<_>>>()?))
    }

    fn case(
        &mut self,
        operand: Option<&(ast::Expr, ast::Operands)>,
        branches: &[(ast::Expr, ast::Expr)],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let value = operand.map(|(value, _)| self.expr(value).and_then(|expr| self.known(expr)));
        let value = value.transpose()?;
        self.sharing(value.into_iter().collect(), |binder, value| {
            let (mut args, mut terms) = (Vec::new(), Vec::new());
            for (at, (condition, result)) in branches.iter().enumerate() {
                let mut condition = binder.expr(condition)?;
                if let ([value], Some((_, written))) = (&value[..], operand) {
                    // As in PostgreSQL, rows are whole values here, in which NULLs are equal.
                    condition = match is_row(value) && is_row(&condition) {
                        true => binder.not_distinct(value.clone(), condition)?,
                        false => binder.binary("=", value.clone(), condition)?,
                    };
                    terms.extend(binder.branch_term(written, at));
                }
                args.push(binder.argument(condition, Type::Bool, "CASE/WHEN")?);
                args.push(binder.expr(result)?);
            }
            if let Some((_, written)) = operand {
                binder.note_branches(written, terms);
            }
            let mut otherwise = match otherwise {
                Some(otherwise) => binder.expr(otherwise)?,
                None => Expr::null(Type::Unknown),
            };
            // The ELSE comes first in choosing the type.
            let results = [&mut otherwise].into_iter().chain(args.iter_mut().skip(1).step_by(2));
            let result = binder.unify("CASE", results.collect())?;
            args.push(otherwise);
            binder.no_set_functions(&args, "CASE")?;
            Ok(Expr::apply(Op::Case, args, result.ty).declared_as(result))
        })
    }

    fn collate(&mut self, expr: &ast::Expr, collation: &Name) -> Result<Expr> {
        let expr = self.expr(expr)?;
        let ty = expr.ty.element().unwrap_or(expr.ty);
        if !matches!(ty.category(), Category::String | Category::Unknown) {
            return Err(sql_error!(DATATYPE_MISMATCH, "collations are not supported by type {ty}"));
        }
        Ok(expr.collated(Collated {
            is_explicit: true,
            ..Collated::implied(Some(collation.collation()?), ty)
        }))
    }

    /// Which characters a function of these arguments takes for letters.
    pub(super) fn ctype(&self, args: &[Expr]) -> baton_values::Ctype {
        Collated::ctype(args, self.env.access().directory().ctype())
    }

    /// Subscripts and fields.
    fn access(&mut self, root: &ast::Expr, path: &[ast::Access]) -> Result<Expr> {
        let names_field = path.iter().any(|it| matches!(it, ast::Access::Field(_)));
        let mut value =
            self.taking_rows_apart(names_field || self.takes_rows_apart, |it| it.expr(root))?;
        self.deepen(path.len())?;
        self.depth -= path.len();
        let mut in_array = false;
        for access in path {
            refuse([(in_array, "an array of more than one dimension")])?;
            in_array = value.ty.element().is_some_and(|element| !element.is_row());
            value = match access {
                ast::Access::Field(field) => {
                    self.note_own_field(&value, field);
                    self.field(&value, &field.name)?
                }
                ast::Access::AllFields => {
                    return Err(SqlError::unsupported("\".*\" in this place"));
                }
                subscript => self.subscript(value, subscript)?,
            };
        }
        Ok(value)
    }

    pub(super) fn field(&mut self, record: &Expr, name: &str) -> Result<Expr> {
        let mut fields = self.fields(record)?;
        let at = fields.iter().position(|field| field.name == name).ok_or_else(|| {
            sql_error!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in record data type")
        })?;
        self.note_field(record, at);
        Ok(fields.swap_remove(at).expr)
    }

    pub(super) fn array_index(&mut self, index: &ast::Expr) -> Result<Expr> {
        let index = self.expr(index)?;
        self.argument(index, Type::Int4, "an array subscript")
    }

    fn subscript(&mut self, base: Expr, subscript: &ast::Access) -> Result<Expr> {
        let (ty, typmod) = (base.ty, base.typmod);
        match (subscript, ty.element()) {
            (ast::Access::Index(index), Some(element)) => {
                let item = base
                    .declared()
                    .element(&self.env.access().directory())
                    .expect("it is an array");
                let args = vec![base, self.array_index(index)?];
                Ok(Expr::apply(Op::Subscript, args, element).declared_as(item))
            }
            (ast::Access::Index(index), None) if ty == Type::Jsonb => {
                let index = self.expr(index)?;
                let key = if index.ty.is_integer() { Type::Int4 } else { Type::Text };
                let wrong =
                    sql_error!(DATATYPE_MISMATCH, "subscript type {} is not supported", index.ty);
                let index = self.try_coerce(index, key, baton_values::CastContext::Implicit)?;
                let args = vec![base, index.ok_or(wrong)?];
                Ok(Expr::apply(Op::Subscript, args, ty))
            }
            (ast::Access::Index(index), None) if ty == Type::Name => {
                Ok(Expr::apply(Op::Subscript, vec![base, self.array_index(index)?], Type::Char))
            }
            (ast::Access::Slice(lower_bound, upper_bound), Some(element)) => {
                let item = base.declared().element(&self.env.access().directory());
                let domain = item.and_then(|item| Some(item.domain? + 1));
                let (ty, mut args) = (literal::array_of(element)?, vec![base]);
                for bound in lower_bound.iter().chain(upper_bound) {
                    args.push(self.array_index(bound)?);
                }
                let op = Op::Slice { from: lower_bound.is_some(), to: upper_bound.is_some() };
                Ok(Expr::apply(op, args, ty).declared_as(Declared { ty, typmod, domain }))
            }
            _ => Err(sql_error!(
                DATATYPE_MISMATCH,
                "cannot subscript type {ty} because it does not support subscripting"
            )),
        }
    }
}

/// The parts of a dotted name.
pub(super) fn names(parts: &[ast::Ident]) -> Vec<Text> {
    parts.iter().map(|part| part.name.clone()).collect()
}

fn null_test(arg: Expr, null: bool) -> Expr {
    match arg.ty {
        Type::Record | Type::Composite(_) => Expr::test(Op::FieldsNull(null), [arg]),
        _ => Expr::test(Op::IsNull, [arg]).negated_if(!null),
    }
}
