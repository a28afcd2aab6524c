//! Creates domains, and changes their rules.
//!
//! A statement has a domain's checks in its plan, which holds while the directory is unchanged and is
//! tested after the statement's locks are granted. So to add a rule, it is enough to keep writers out
//! of the tables that use the domain until the commit, and to read their rows meanwhile.

use baton_catalog::{Check, Column, Declared, Domain, Header, Relation, StoredSql, Table};
use baton_query::{Expression, Purpose};
use baton_syntax::Name;
use baton_syntax::code::{CreateDomain, DomainChange, DomainCheck};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Category, Oid, Result, SqlError, Value, sql_error};

use super::{owned, wrong_kind};
use crate::ddl::column::{column_type, require_collatable};
use crate::ddl::{Draft, Env, creation_schema, naming, resolve, skip_or_fail, stored};

/// Domains over each other. They must all be dropped by one `CASCADE`, which nests only so deep.
const MAX_NESTING: usize = 12;

pub async fn create(env: &Env, create: &CreateDomain) -> Result<()> {
    let (schema, name) = (creation_schema(env, create.name.qualifier()).await?, &create.name.name);
    super::require_free_name(env, schema, name).await?;
    let base = column_type(env, &create.base).await?;
    if matches!(
        base.ty.element().unwrap_or(base.ty).category(),
        Category::Pseudo | Category::Unknown
    ) {
        return Err(sql_error!(
            DATATYPE_MISMATCH,
            "\"{}\" is not a valid base type for a domain",
            base.ty
        ));
    }
    require_collatable(base.ty, create.collation)?;
    let directory = env.access.directory();
    let beneath = |ty: Declared| directory.domain(ty.domain?);
    if std::iter::successors(beneath(base), |it| beneath(it.base)).count() >= MAX_NESTING {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "domains can nest at most {MAX_NESTING} deep"
        ));
    }
    let mut domain = Domain {
        header: Header::new(env.access.new_oid_in(schema).await?, schema, name, env.access.role()),
        base,
        collation: create.collation.or(directory.collation_of(base)),
        not_null: create.not_null,
        default: beneath(base).and_then(|it| it.default.clone()),
        checks: Vec::new(),
    };
    if let Some(text) = &create.default {
        domain.default = default(env, base, text).await?;
    }
    let mut numbers = 0..;
    for check in &create.checks {
        env.pace().await?;
        add_check(env, &mut domain, check, true, &mut numbers).await?;
    }
    env.access.set_domain(domain.oid, Some(domain)).await
}

async fn default(env: &Env, base: Declared, text: &str) -> Result<Option<StoredSql>> {
    let target = base.for_default(&env.access.directory());
    let sql = stored::expression(env, None, text, Purpose::Default, Some(target)).await?;
    let is_null = Expression::stored(&**env, None, &sql, Purpose::Default, None).await?.is_null();
    Ok((!is_null).then_some(sql))
}

/// An unnamed check takes the first of `numbers` that gives a free name.
async fn add_check(
    env: &Env,
    domain: &mut Domain,
    check: &DomainCheck,
    validated: bool,
    numbers: &mut std::ops::RangeFrom<usize>,
) -> Result<Check> {
    let labels = numbers.map(|it| if it == 0 { "check".to_owned() } else { format!("check{it}") });
    let mut free = labels
        .map(|label| naming::compose(&domain.name, "", &label))
        .filter(|it| !has_check(domain, it));
    let name = check.name.clone().or_else(|| free.next()).expect("the numbers never end");
    require_free_name(domain, &name)?;
    let sql = Expression::define_domain_check(&**env, domain.base, &check.condition).await?;
    let (oid, expression) =
        (env.access.new_oid_in(domain.oid).await?, stored::settle(env, sql).await?);
    let check = Check { oid, name, expression, columns_used: Vec::new(), validated };
    domain
        .checks
        .insert(domain.checks.partition_point(|other| other.name < check.name), check.clone());
    Ok(check)
}

fn has_check(domain: &Domain, name: &str) -> bool {
    domain.checks.binary_search_by(|check| check.name.as_str().cmp(name)).is_ok()
}

fn require_free_name(domain: &Domain, name: &str) -> Result<()> {
    if has_check(domain, name) {
        let domain = &domain.name;
        return Err(sql_error!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for domain \"{domain}\" already exists"
        ));
    }
    Ok(())
}

/// Fails if the name is that of another kind of type.
pub async fn require_domain(env: &Env, name: &Name) -> Result<()> {
    let is_enum = |it: Header| env.access.directory().enum_type(it.oid).is_some();
    match super::is_composite(env, name).await? || super::find(env, name)?.is_some_and(is_enum) {
        true => Err(wrong_kind(name, "a domain")),
        false => Ok(()),
    }
}

pub async fn alter(env: &Env, name: &Name, change: &DomainChange) -> Result<()> {
    require_domain(env, name).await?;
    let seized = resolve::seized(env, || owned(env, name).map(|it| Some(it.oid))).await?;
    let found = seized.and_then(|oid| env.access.directory().domain(oid).cloned());
    let mut domain = found.ok_or_else(|| wrong_kind(name, "a domain"))?;
    let position = |domain: &Domain, check: &str| {
        domain.checks.iter().position(|it| it.name == check).ok_or_else(|| {
            sql_error!(
                UNDEFINED_OBJECT,
                "constraint \"{check}\" of domain \"{name}\" does not exist"
            )
        })
    };
    match change {
        DomainChange::Default(None) => domain.default = None,
        DomainChange::Default(Some(text)) => {
            domain.default = default(env, domain.base, text).await?
        }
        DomainChange::NotNull(is_required) => {
            if *is_required && !domain.not_null {
                Box::pin(verify(env, &domain, None)).await?;
            }
            domain.not_null = *is_required;
        }
        DomainChange::AddCheck { check, not_valid } => {
            let check = add_check(env, &mut domain, check, !not_valid, &mut (0..)).await?;
            if check.validated {
                Box::pin(verify(env, &domain, Some(&check))).await?;
            }
        }
        DomainChange::ValidateCheck(check) => {
            let at = position(&domain, check)?;
            Box::pin(verify(env, &domain, Some(&domain.checks[at]))).await?;
            domain.checks[at].validated = true;
        }
        DomainChange::DropCheck { name, if_exists } => match position(&domain, name) {
            Ok(at) => drop(domain.checks.remove(at)),
            Err(missing) => return skip_or_fail(env, *if_exists, missing),
        },
        DomainChange::RenameCheck { from, to } => {
            let at = position(&domain, from)?;
            require_free_name(&domain, to)?;
            domain.checks[at].name.clone_from(to);
            domain.checks.sort_by(|one, other| one.name.cmp(&other.name));
        }
    }
    env.access.set_domain(domain.oid, Some(domain)).await
}

/// The domain, and those that are over it or over its array, each kept from getting new users.
async fn seize_family(env: &Env, domain: Oid) -> Result<Vec<Oid>> {
    let mut family = vec![domain];
    loop {
        let directory = env.access.directory();
        let is_new = |it: &&Domain| {
            !family.contains(&it.oid) && it.base.object().is_some_and(|base| family.contains(&base))
        };
        let Some(next) = directory.domains.iter().find(is_new) else { return Ok(family) };
        env.access.seize(next.oid).await?;
        family.push(next.oid);
    }
}

/// Makes sure that every stored value of a domain passes a check, or else that none is NULL.
async fn verify(env: &Env, domain: &Domain, check: Option<&Check>) -> Result<()> {
    let lock = if baton_host::planted!("domain-checked-beside-writers") {
        TableLock::AccessShare
    } else {
        TableLock::Share
    };
    verify_under(env, domain, check, lock).await
}

pub async fn verify_under(
    env: &Env,
    domain: &Domain,
    check: Option<&Check>,
    lock: TableLock,
) -> Result<()> {
    let family = seize_family(env, domain.oid).await?;
    let uses = |it: &Column| it.declared().object().is_some_and(|it| family.contains(&it));
    let is_user = |it: &Relation| it.row_columns().unwrap_or_default().iter().any(uses);
    let within = |table: &str| {
        SqlError::unsupported(format_args!(
            "a new rule for domain {} while \"{table}\" stores it in an array or a row",
            domain.name
        ))
    };
    let (all, domains) =
        (env.access.list(Sight::Latest).await?, Vec::from_iter(family.iter().copied()));
    for listed in env.access.relations_using(&all, &domains, is_user).await? {
        if let Some(holder) = super::reshape::table_holding(env, listed.oid).await? {
            return Err(within(&holder));
        }
        let Some(Relation::Table(table)) = env.access.by_oid(listed.oid, lock, Wait::Block).await?
        else {
            continue;
        };
        for (at, column) in table.live_columns().filter(|(_, column)| uses(column)) {
            if column.ty != domain.base.ty {
                return Err(within(&table.name));
            }
            verify_column(env, &table, at, domain, check).await?;
        }
    }
    Ok(())
}

async fn verify_column(
    env: &Env,
    table: &Table,
    at: usize,
    domain: &Domain,
    check: Option<&Check>,
) -> Result<()> {
    let condition = match check {
        Some(it) => Some(Expression::domain_check(&**env, domain.base, &it.expression, at).await?),
        None => None,
    };
    let column = &table.columns[at].name;
    let subject = format!("column \"{column}\" of table \"{}\"", table.name);
    let verify = async |row: &[Value]| {
        let error = match &condition {
            None if row[at].is_null() => {
                sql_error!(NOT_NULL_VIOLATION, "{subject} contains null values")
            }
            Some(condition) if condition.eval(&**env, row).await? == Value::Bool(false) => {
                sql_error!(
                    CHECK_VIOLATION,
                    "{subject} contains values that violate the new constraint"
                )
            }
            _ => return Ok(()),
        };
        Err(env.access.naming(table, error).with_column(column))
    };
    Draft::of(env, table).each_row(verify).await
}
