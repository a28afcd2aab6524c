//! Scalar expressions.

use baton_values::{Category, Result, SqlError, Text, Type, sql_error};
use sqlparser::ast::{self, AccessExpr, BinaryOperator, UnaryOperator};

use super::compare::{is_row, operator_name};
use super::literal;
use super::{Binder, MAX_COLUMNS, Output, Place, name, qualified_name, refuse};
use crate::plan::{Expr, Op, SubqueryKind};

impl Binder<'_, '_> {
    pub(super) fn expr(&mut self, expr: &ast::Expr) -> Result<Expr> {
        match expr {
            ast::Expr::Identifier(ident) => self.identifier(ident),
            ast::Expr::Value(value) => self.literal(value),
            _ => self.nested(|binder| binder.compound(expr)),
        }
    }

    pub(super) fn exprs<'x>(
        &mut self,
        exprs: impl IntoIterator<Item = &'x ast::Expr>,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    /// The columns that an item of a row stands for, if it is `table.*` or `(record).*`.
    pub(super) fn starred(&mut self, item: &ast::Expr) -> Result<Option<Vec<Output>>> {
        let columns = match item {
            ast::Expr::QualifiedWildcard(table, _) => {
                let columns = self.item(&qualifier(table)?)?.columns.clone();
                columns.iter().for_each(|column| self.note_read(column, false));
                self.note_unwritten_columns();
                columns
            }
            ast::Expr::CompoundFieldAccess { root, access_chain }
                if let [chain @ .., AccessExpr::Dot(ast::Expr::Identifier(last))] =
                    &access_chain[..]
                    && last.value == crate::parse::ALL_FIELDS =>
            {
                let record = self.access(root, chain)?;
                self.fields(&record)?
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
                Some(columns) => row.extend(columns.into_iter().map(|column| column.expr.into())),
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

    fn identifier(&mut self, ident: &ast::Ident) -> Result<Expr> {
        let name = name(ident);
        if ident.quote_style.is_none() {
            if name == "default" {
                return Err(sql_error!(SYNTAX_ERROR, "DEFAULT is not allowed in this context"));
            }
            if let Some(value) = self.keyword_function(&name)? {
                return Ok(value);
            }
        }
        self.written_column(&[ident])
    }

    fn compound(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        match expr {
            Identifier(_) | Value(_) => self.expr(expr),
            Nested(inner) => self.expr(inner),
            CompoundIdentifier(parts) => self.written_column(&parts.iter().collect::<Vec<_>>()),
            CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            QualifiedWildcard(table, _) => self.whole_row(&qualifier(table)?),
            IsTrue(arg) => self.truth(arg, true, false),
            IsNotTrue(arg) => self.truth(arg, true, true),
            IsFalse(arg) => self.truth(arg, false, false),
            IsNotFalse(arg) => self.truth(arg, false, true),
            IsUnknown(arg) => Ok(null_test(self.boolean(arg, "IS UNKNOWN")?, true)),
            IsNotUnknown(arg) => Ok(null_test(self.boolean(arg, "IS NOT UNKNOWN")?, false)),
            IsNull(arg) => Ok(null_test(self.expr(arg)?, true)),
            IsNotNull(arg) => Ok(null_test(self.expr(arg)?, false)),
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                Ok(self.not_distinct(left, right)?.negated_if(matches!(expr, IsDistinctFrom(..))))
            }
            In { expr, target, negated, global } => {
                refuse([(*global, "GLOBAL IN")])?;
                match target {
                    ast::InTarget::List(list) => self.in_list(expr, list, *negated),
                    ast::InTarget::Subquery(query) => {
                        Ok(self.compare_with_query(expr, "=", query, false)?.negated_if(*negated))
                    }
                    _ => Err(sql_error!(SYNTAX_ERROR, "IN must be followed by parentheses")),
                }
            }
            Between { expr, negated, low, high } => self.between(expr, low, high, *negated),
            BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                self.junction(expr, op)
            }
            BinaryOp { left, op: BinaryOperator::Plus | BinaryOperator::Minus, right: _ }
                if ends_in_loose_prefix(left) =>
            {
                Err(SqlError::unsupported("a sum after ~, @, |/ or ||/ without parentheses"))
            }
            BinaryOp { left, op, right } => {
                let (name, left) = (operator_name(op)?, self.expr(left)?);
                if let (true, Subquery(query)) = (is_row(&left), &**right) {
                    return self.compare_with_row_query(left, &name, query);
                }
                let right = self.expr(right)?;
                self.binary(&name, left, right)
            }
            UnaryOp { op, expr } => self.unary(op, expr),
            Like { negated, any, expr, pattern, escape_char } => {
                self.like(["~~", "!~~"], *negated, *any, [expr, pattern], escape_char.as_deref())
            }
            ILike { negated, any, expr, pattern, escape_char } => {
                self.like(["~~*", "!~~*"], *negated, *any, [expr, pattern], escape_char.as_deref())
            }
            SimilarTo { negated, expr, pattern, escape_char } => {
                let text = self.expr(expr)?;
                let args = self.exprs([&**pattern].into_iter().chain(escape_char.as_deref()))?;
                let pattern = self.scalar("similar_to_escape", args)?;
                self.binary(if *negated { "!~" } else { "~" }, text, pattern)
            }
            AnyOp { left, compare_op, right, is_some: _ } => {
                self.quantified(left, &operator_name(compare_op)?, right, false)
            }
            AllOp { left, compare_op, right } => {
                self.quantified(left, &operator_name(compare_op)?, right, true)
            }
            Cast { kind, expr, data_type, format } => {
                let is_plain = matches!(kind, ast::CastKind::Cast | ast::CastKind::DoubleColon);
                refuse([(!is_plain, "TRY_CAST"), (format.is_some(), "CAST with FORMAT")])?;
                self.cast_expr(expr, data_type)
            }
            TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: _ }) => {
                let value = self.literal(value)?;
                let (ty, typmod) = self.written_type(data_type)?;
                // Here alone, `char` without a length doesn't mean `char(1)`.
                let is_unbounded = ty == Type::Bpchar && !data_type.to_string().contains('(');
                self.cast(value, (ty, if is_unbounded { baton_values::NO_TYPMOD } else { typmod }))
            }
            Interval(interval) => self.interval(interval),
            Array(array) => self.array(array, None),
            Tuple(fields) => {
                let fields = self.row_items(fields, Self::expr)?;
                Ok(self.row(fields))
            }
            Collate { expr, collation } => self.collate(expr, collation),
            Function(function) => self.function(function),
            Case { case_token: _, end_token: _, operand, conditions, else_result } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Exists { subquery, negated } => {
                Ok(self.subquery(subquery, SubqueryKind::Exists)?.negated_if(*negated))
            }
            Subquery(query) => self.subquery(query, SubqueryKind::Scalar),
            AtTimeZone { .. }
            | Extract { .. }
            | Ceil { .. }
            | Floor { .. }
            | Position { .. }
            | Substring { .. }
            | Trim { .. }
            | Overlay { .. } => self.special_form(expr),
            GroupingSets(_) | Cube(_) | Rollup(_) => Err(SqlError::unsupported("GROUPING SETS")),
            Wildcard(_) => Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"*\"")),
            JsonAccess { .. }
            | IsJson { .. }
            | IsNormalized { .. }
            | RLike { .. }
            | Convert { .. }
            | Prefixed { .. }
            | Struct { .. }
            | Named { .. }
            | Dictionary(_)
            | Map(_)
            | MatchAgainst { .. }
            | OuterJoin(_)
            | Prior(_)
            | Lambda(_)
            | MemberOf(_) => Err(SqlError::unsupported(format!("the expression {expr}"))),
        }
    }

    fn truth(&mut self, arg: &ast::Expr, value: bool, negated: bool) -> Result<Expr> {
        let arg = self.boolean(arg, if value { "IS TRUE" } else { "IS FALSE" })?;
        Ok(Expr::test(Op::Is(value), [arg]).negated_if(negated))
    }

    /// A chain of ANDs or of ORs, which may be too long to recurse on.
    fn junction(&mut self, mut chain: &ast::Expr, junction: &BinaryOperator) -> Result<Expr> {
        let mut terms = Vec::new();
        while let ast::Expr::BinaryOp { left, op, right } = chain
            && op == junction
        {
            terms.push(&**right);
            chain = left;
        }
        terms.push(chain);
        let (op, name) =
            if *junction == BinaryOperator::And { (Op::And, "AND") } else { (Op::Or, "OR") };
        let terms = terms.into_iter().rev().map(|term| self.boolean(term, name));
        Ok(Expr::test(op, terms.collect::<Result<Vec<_>>>()?))
    }

    fn unary(&mut self, op: &UnaryOperator, arg: &ast::Expr) -> Result<Expr> {
        match (op, arg) {
            (UnaryOperator::Not, _) => Ok(self.boolean(arg, "NOT")?.negated_if(true)),
            (UnaryOperator::Minus, _) if let Some(digits) = signed_number(arg) => {
                literal::number(&negate(&digits))
            }
            // sqlparser binds `^` tighter than a sign, and PostgreSQL the other way round.
            (
                UnaryOperator::Minus | UnaryOperator::Plus,
                ast::Expr::BinaryOp { left, op: BinaryOperator::PGExp, right },
            ) => {
                let base = self.nested(|binder| binder.unary(op, left))?;
                let exponent = self.expr(right)?;
                self.binary("^", base, exponent)
            }
            (UnaryOperator::PGPostfixFactorial, _) => {
                Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"!\""))
            }
            _ => {
                let arg = self.expr(arg)?;
                self.operator(&op.to_string(), vec![arg])
            }
        }
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = operand.map(|operand| self.expr(operand).and_then(|expr| self.known(expr)));
        let operand = operand.transpose()?;
        self.sharing(operand.into_iter().collect(), |binder, operand| {
            let mut args = Vec::new();
            for ast::CaseWhen { condition, result } in branches {
                let mut condition = binder.expr(condition)?;
                if let [operand] = &operand[..] {
                    condition = binder.binary("=", operand.clone(), condition)?;
                }
                args.push(binder.argument(condition, Type::Bool, "CASE/WHEN")?);
                args.push(binder.expr(result)?);
            }
            let mut otherwise = match otherwise {
                Some(otherwise) => binder.expr(otherwise)?,
                None => Expr::null(Type::Unknown),
            };
            // The ELSE comes first in choosing the type.
            let results = [&mut otherwise].into_iter().chain(args.iter_mut().skip(1).step_by(2));
            let (ty, typmod) = binder.unify("CASE", results.collect())?;
            args.push(otherwise);
            binder.no_set_functions(&args, "CASE")?;
            Ok(Expr::apply(Op::Case, args, ty).with_typmod(typmod))
        })
    }

    fn collate(&mut self, expr: &ast::Expr, collation: &ast::ObjectName) -> Result<Expr> {
        let expr = self.expr(expr)?;
        let ty = expr.ty.element().unwrap_or(expr.ty);
        if !matches!(ty.category(), Category::String | Category::Unknown) {
            return Err(sql_error!(DATATYPE_MISMATCH, "collations are not supported by type {ty}"));
        }
        match qualified_name(collation)?.1.as_str() {
            "default" | "C" | "POSIX" | "ucs_basic" => Ok(expr),
            _ => Err(SqlError::unsupported(format!("the collation {collation}"))),
        }
    }

    /// Subscripts and fields. Names straight after a bare name are part of a column's name.
    pub(super) fn access(&mut self, root: &ast::Expr, mut chain: &[AccessExpr]) -> Result<Expr> {
        let mut value = match root {
            ast::Expr::Identifier(first) => {
                let mut names = vec![first];
                while let [AccessExpr::Dot(ast::Expr::Identifier(part)), rest @ ..] = chain {
                    names.push(part);
                    chain = rest;
                }
                self.written_column(&names)?
            }
            other => self.taken_apart(other)?,
        };
        self.deepen(chain.len())?;
        self.depth -= chain.len();
        let mut in_array = false;
        for access in chain {
            refuse([(in_array, "an array of more than one dimension")])?;
            in_array = value.ty.element().is_some() && value.ty.element() != Some(Type::Record);
            value = match access {
                AccessExpr::Subscript(subscript) => self.subscript(value, subscript)?,
                AccessExpr::Dot(ast::Expr::Identifier(field)) => {
                    self.field(&value, &name(field))?
                }
                AccessExpr::Dot(other) => {
                    return Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"{other}\""));
                }
            };
        }
        Ok(value)
    }

    fn field(&mut self, record: &Expr, name: &Text) -> Result<Expr> {
        let field = self.fields(record)?.into_iter().find(|field| field.name == *name);
        field.map(|field| field.expr).ok_or_else(|| {
            sql_error!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in record data type")
        })
    }

    pub(super) fn array_index(&mut self, index: &ast::Expr) -> Result<Expr> {
        let index = self.expr(index)?;
        self.argument(index, Type::Int4, "an array subscript")
    }

    fn subscript(&mut self, base: Expr, subscript: &ast::Subscript) -> Result<Expr> {
        let (ty, typmod) = (base.ty, base.typmod);
        match (subscript, ty.element()) {
            (ast::Subscript::Index { index }, Some(element)) => {
                let args = vec![base, self.array_index(index)?];
                Ok(Expr::apply(Op::Subscript, args, element).with_typmod(typmod))
            }
            (ast::Subscript::Index { index }, None) if ty == Type::Jsonb => {
                let index = self.expr(index)?;
                let key = if index.ty.is_integer() { Type::Int4 } else { Type::Text };
                let args = vec![base, self.argument(index, key, "a jsonb subscript")?];
                Ok(Expr::apply(Op::Subscript, args, ty))
            }
            (ast::Subscript::Index { index }, None) if ty == Type::Name => {
                Ok(Expr::apply(Op::Subscript, vec![base, self.array_index(index)?], Type::Char))
            }
            (ast::Subscript::Slice { lower_bound, upper_bound, stride }, Some(element)) => {
                refuse([(stride.is_some(), "a stride in a slice")])?;
                let mut args = vec![base];
                for bound in lower_bound.iter().chain(upper_bound) {
                    args.push(self.array_index(bound)?);
                }
                let op = Op::Slice { from: lower_bound.is_some(), to: upper_bound.is_some() };
                Ok(Expr::apply(op, args, literal::array_of(element)?).with_typmod(typmod))
            }
            _ => Err(sql_error!(
                DATATYPE_MISMATCH,
                "cannot subscript type {ty} because it does not support subscripting"
            )),
        }
    }
}

/// The `table` or `schema.table` before `.*`.
pub(super) fn qualifier(table: &ast::ObjectName) -> Result<Vec<Text>> {
    let (schema, name) = qualified_name(table)?;
    Ok(schema.into_iter().chain([name]).collect())
}

/// PostgreSQL reads `~a + b` as `~(a + b)`, and sqlparser as `(~a) + b`.
fn ends_in_loose_prefix(mut expr: &ast::Expr) -> bool {
    use UnaryOperator::{Minus, Plus};
    loop {
        match expr {
            ast::Expr::BinaryOp { right: last, .. }
            | ast::Expr::UnaryOp { op: Minus | Plus, expr: last } => expr = last,
            other => return matches!(other, ast::Expr::UnaryOp { .. }),
        }
    }
}

fn null_test(arg: Expr, null: bool) -> Expr {
    match arg.ty {
        Type::Record => Expr::test(Op::FieldsNull(null), [arg]),
        _ => Expr::test(Op::IsNull, [arg]).negated_if(!null),
    }
}

/// The text of a number with any minus signs and parentheses around it. PostgreSQL reads it as one
/// literal, so `-2147483648` is an integer.
pub(super) fn signed_number(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(text, false), .. }) => {
            Some(text.clone())
        }
        ast::Expr::Nested(inner) => signed_number(inner),
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            Some(negate(&signed_number(expr)?))
        }
        _ => None,
    }
}

fn negate(digits: &str) -> String {
    digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned)
}
