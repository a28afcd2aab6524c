//! The rules of domains. A domain's values are those of its base type, so the binder adds its checks
//! wherever a value is made one of it, and nothing that runs a plan needs to know of domains.

use baton_catalog::{Declared, Domain, StoredSql};
use baton_syntax::ast;
use baton_values::meter::spend;
use baton_values::{Oid, Result, SqlError, Type, sql_error};

use super::scope::Item;
use super::{Binder, Output, Place};
use crate::plan::{DomainRule, Expr, Kind, Op, Part, Slot};

/// Composite types within each other could otherwise have billions.
const MAX_RULES: usize = 10_000;

/// The domain that all of these have.
pub(super) fn common_domain<'x>(exprs: impl IntoIterator<Item = &'x Expr>) -> Option<Oid> {
    let mut domains = exprs.into_iter().map(|expr| expr.declared().domain);
    domains.next()?.filter(|first| domains.all(|other| other == Some(*first)))
}

/// The rules that have been found within a type, and the way to the part that is being searched.
#[derive(Default)]
struct Search {
    rules: Vec<(DomainRule, Expr)>,
    path: Vec<Part>,
    /// Whether the fields of records are known to obey their domains.
    trusts_fields: bool,
}

impl Binder<'_, '_> {
    /// Checks a value that has `to`'s base type against the domains of `to`, its items and its fields.
    pub(crate) fn constrain(&mut self, value: Expr, to: Declared) -> Result<Expr> {
        self.constrain_parts(value, to, false)
    }

    pub(super) fn constrain_parts(
        &mut self,
        mut value: Expr,
        to: Declared,
        trusts_fields: bool,
    ) -> Result<Expr> {
        if to.object().is_none() {
            return Ok(value);
        }
        let mut search = Search { trusts_fields, ..Search::default() };
        self.find_rules(to, &mut search)?;
        if !search.rules.is_empty() {
            let (rules, mut args): (Vec<_>, Vec<_>) = search.rules.into_iter().unzip();
            args.insert(0, value);
            value = Expr::apply(Op::Constrain(rules.into()), args, to.ty);
        }
        Ok(value.declared_as(to))
    }

    fn find_rules(&mut self, ty: Declared, search: &mut Search) -> Result<()> {
        if ty.object().is_none() {
            return Ok(());
        }
        let directory = self.env.access().directory();
        spend(16);
        let within = |binder: &mut Self, part, ty, search: &mut Search| {
            search.path.push(part);
            binder.nested(|it| it.find_rules(ty, search)).map(|()| _ = search.path.pop())
        };
        match (ty.domain.filter(|oid| oid % 2 == 0), ty.ty) {
            (Some(oid), _) => {
                let dropped = || sql_error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist");
                let domain = directory.domain(oid).ok_or_else(dropped)?;
                if domain.not_null {
                    let error = sql_error!(
                        NOT_NULL_VIOLATION,
                        "domain {} does not allow null values",
                        domain.name
                    );
                    self.add_rule(
                        domain,
                        error,
                        Expr::new(Kind::Element, ty.ty).into_not_null_test(),
                        search,
                    )?;
                }
                self.nested(|it| it.find_rules(domain.base, search))?;
                for check in &domain.checks {
                    let (name, condition) = (
                        &check.name,
                        self.stored_domain_check(domain.base, &check.expression, Kind::Element)?,
                    );
                    let message = format!(
                        "value for domain {} violates check constraint \"{name}\"",
                        domain.name
                    );
                    self.add_rule(
                        domain,
                        sql_error!(CHECK_VIOLATION, "{message}").with_constraint(name),
                        condition,
                        search,
                    )?;
                }
                Ok(())
            }
            (None, Type::Composite(_)) if search.trusts_fields => Ok(()),
            (None, Type::Composite(relation)) => {
                let row = self.row_type(relation)?;
                spend(row.fields.len());
                (0..row.fields.len()).try_for_each(|at| {
                    within(self, Part::Field(at), Declared::of_field(&row, at), search)
                })
            }
            (None, _) => {
                ty.element(&directory).map_or(Ok(()), |it| within(self, Part::EachItem, it, search))
            }
        }
    }

    fn add_rule(
        &self,
        domain: &Domain,
        error: SqlError,
        condition: Expr,
        search: &mut Search,
    ) -> Result<()> {
        if search.rules.len() == MAX_RULES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a value can be subject to at most {MAX_RULES} domain constraints"
            ));
        }
        let mut violation =
            error.with_schema(self.env.access().directory().schema_name(domain.schema));
        violation.datatype = Some(domain.name.as_str().into());
        search.rules.push((
            DomainRule { path: search.path.clone(), waits: condition.may_wait(), violation },
            condition,
        ));
        Ok(())
    }

    /// A check of the value at this position in a row, which is its frame.
    pub(crate) fn domain_check_in_row(
        &mut self,
        base: Declared,
        sql: &StoredSql,
        position: usize,
    ) -> Result<Expr> {
        self.new_slots(position + 1);
        self.stored_domain_check(base, sql, Kind::Slot(Slot(position)))
    }

    fn stored_domain_check(
        &mut self,
        base: Declared,
        sql: &StoredSql,
        value: Kind,
    ) -> Result<Expr> {
        self.replaying(sql, |it| {
            it.domain_check(base, &baton_syntax::expression(&sql.text)?, value)
        })
    }

    /// A condition in which `VALUE` stands for `value`.
    pub(crate) fn domain_check(
        &mut self,
        base: Declared,
        condition: &ast::Expr,
        value: Kind,
    ) -> Result<Expr> {
        self.in_stored_text(|binder| {
            let expr = Expr::new(value, base.ty).declared_as(base);
            binder.add_item(Item::new(
                None,
                vec![Output { name: "value".into(), expr, origin: None }],
            ))?;
            binder.level().place = Place::Schema("check constraints");
            binder.nested(|it| it.boolean(condition, "CHECK"))
        })
    }

    /// What a column of this type gets if it has no default of its own.
    pub(super) fn default_of_type(&mut self, ty: Declared) -> Result<Expr> {
        let directory = self.env.access().directory();
        match ty.domain.and_then(|oid| directory.domain(oid)?.default.as_ref()) {
            Some(sql) => self.stored_expr(None, sql, crate::Purpose::Default),
            None => Ok(Expr::null(ty.ty).with_typmod(ty.typmod)),
        }
    }
}
