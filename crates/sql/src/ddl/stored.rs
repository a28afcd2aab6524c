//! The SQL text that definitions hold: defaults, checks, index expressions and views' queries.
//!
//! Stored text must mean the same under any search path, and after a rename. So every relation and
//! enum in it is qualified by its schema, and a rename rewrites the texts that use the old name.

use std::fmt::Display;
use std::ops::ControlFlow;
use std::sync::Arc;

use baton_catalog::{ColumnDefault, Key, Relation, Table};
use baton_query::parse;
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SqlError, Type, parse_type, quote_ident};
use sqlparser::ast::{
    self, ArrayElemTypeDef, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    ObjectName, TableAlias, TableFactor, Value, VisitMut, VisitorMut,
};

use super::{Draft, Env, times};
use crate::syntax::{Name, read_name};

/// One use of a name in stored text.
pub(super) enum Use<'a> {
    /// In `FROM`, with its alias.
    Relation(&'a mut Name, &'a mut Option<TableAlias>),
    /// In a call of `nextval` or its like.
    Sequence(&'a mut Name),
    Type(&'a mut Name),
    /// Meaningful only in an expression over one table.
    Column(&'a mut Expr),
}

impl Use<'_> {
    /// The name of the type, or else of the relation, that is used.
    pub fn name(&mut self, of_type: bool) -> Option<&mut Name> {
        match self {
            Use::Relation(name, _) | Use::Sequence(name) if !of_type => Some(name),
            Use::Type(name) if of_type => Some(name),
            _ => None,
        }
    }
}

pub(super) fn ident(name: &str) -> Ident {
    if quote_ident(name) == name { Ident::new(name) } else { Ident::with_quote('"', name) }
}

pub(super) fn full_name(env: &Env, schema: Oid, name: &str) -> Name {
    Name {
        schema: Some(env.access.directory().schema_name(schema).to_owned()),
        name: name.to_owned(),
    }
}

struct Uses<'f> {
    visit: &'f mut dyn FnMut(Use<'_>),
    /// The names that the enclosing `WITH` clauses define.
    scopes: Vec<Vec<String>>,
}

fn each_use(tree: &mut impl VisitMut, visit: &mut dyn FnMut(Use<'_>)) {
    let _ = tree.visit(&mut Uses { visit, scopes: Vec::new() });
}

fn name_of(object: &ObjectName) -> Option<Name> {
    Name::from_parts(parse::name_parts(object).ok()?).ok()
}

fn object_name(name: &Name) -> ObjectName {
    name.schema.iter().chain([&name.name]).map(|part| ident(part)).collect::<Vec<_>>().into()
}

impl Uses<'_> {
    fn data_type(&mut self, ty: &mut DataType) {
        let is_built_in = matches!(parse_type(&ty.to_string()), Ok(Some(_)));
        match ty {
            DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => self.data_type(element),
            DataType::Custom(object, _) if !is_built_in => {
                let Some(mut name) = name_of(object) else { return };
                (self.visit)(Use::Type(&mut name));
                *object = object_name(&name);
            }
            // PostgreSQL shows type names in lower case, and tools compare them as text.
            _ if is_built_in => {
                *ty = DataType::Custom(Ident::new(ty.to_string().to_lowercase()).into(), Vec::new())
            }
            _ => {}
        }
    }
}

impl VisitorMut for Uses<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.scopes.push(tables.map(|table| parse::name(&table.alias.name)).collect());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name: object, alias, args: None, .. } = factor
            && let Some(mut name) = name_of(object)
            && (name.schema.is_some() || !self.scopes.iter().flatten().any(|it| *it == name.name))
        {
            let before = name.name.clone();
            (self.visit)(Use::Relation(&mut name, alias));
            if name.name != before {
                alias_or(alias, &before);
            }
            *object = object_name(&name);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Some((argument, mut name)) = sequence_argument(expr) {
            (self.visit)(Use::Sequence(&mut name));
            *argument = Expr::value(Value::SingleQuotedString(object_name(&name).to_string()));
        }
        match expr {
            Expr::Cast { data_type, .. } => self.data_type(data_type),
            Expr::TypedString(typed) => self.data_type(&mut typed.data_type),
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => (self.visit)(Use::Column(expr)),
            // sqlparser writes a plain string that holds these as if they were escapes already.
            Expr::Value(literal) => match &literal.value {
                Value::SingleQuotedString(text) if text.contains("''") || text.contains("\\'") => {
                    literal.value = Value::EscapedStringLiteral(text.clone());
                }
                _ => {}
            },
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// The relation's alias, which is made if need be.
pub(super) fn alias_or<'a>(alias: &'a mut Option<TableAlias>, name: &str) -> &'a mut TableAlias {
    alias.get_or_insert(TableAlias {
        explicit: true,
        name: ident(name),
        columns: Vec::new(),
        at: None,
    })
}

/// The argument of a sequence function that names its sequence outright, and that name.
pub(super) fn sequence_argument(expr: &mut Expr) -> Option<(&mut Expr, Name)> {
    let Expr::Function(call) = expr else { return None };
    let FunctionArguments::List(list) = &mut call.args else { return None };
    let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = list.args.first_mut()? else {
        return None;
    };
    if !["nextval", "currval", "setval"].contains(&&*name_of(&call.name)?.name) {
        return None;
    }
    let mut literal = &*argument;
    while let Expr::Cast { expr: inner, .. } | Expr::Nested(inner) = literal {
        literal = inner;
    }
    let Expr::Value(literal) = literal else { return None };
    let name = read_name(&literal.value.clone().into_string()?).ok()?;
    Some((argument, name))
}

/// Qualifies the names in a tree, and keeps what they stand for from being dropped meanwhile.
async fn qualify(env: &Env, tree: &mut impl VisitMut) -> Result<()> {
    let mut written = Vec::new();
    each_use(tree, &mut |mut found| {
        written.extend(
            [false, true]
                .into_iter()
                .find_map(|is_type| found.name(is_type).map(|name| (name.clone(), is_type))),
        );
    });
    let mut qualified = Vec::new();
    for (Name { schema: qualifier, name }, is_type) in &written {
        let qualifier = qualifier.as_deref();
        let schema = if !is_type {
            Some(env.access.relation(qualifier, name, TableLock::AccessShare).await?.schema)
        } else if let Some(Type::Enum(oid)) = env.access.enum_named(qualifier, name)? {
            env.access.pin(oid).await?;
            env.access.directory().enum_type(oid).map(|found| found.schema)
        } else {
            None
        };
        qualified.push(schema.map(|schema| full_name(env, schema, name)));
    }
    let mut qualified = qualified.into_iter();
    each_use(tree, &mut |found| {
        if let Use::Relation(name, _) | Use::Sequence(name) | Use::Type(name) = found
            && let Some(Some(full)) = qualified.next()
        {
            *name = full;
        }
    });
    Ok(())
}

/// The tree's text, and what that reads back as. The rare one that would change is refused.
fn spell<T: Display + VisitMut>(tree: &T, read: impl Fn(&str) -> Result<T>) -> Result<(String, T)> {
    let text = tree.to_string();
    let refusal = || SqlError::unsupported(format_args!("storing \"{text}\" in a definition"));
    let mut again = read(&text).map_err(|_| refusal())?;
    each_use(&mut again, &mut |_| {});
    if again.to_string() != text {
        return Err(refusal());
    }
    read(&text).map(|tree| (text, tree))
}

impl Draft<'_> {
    /// An expression over the table as it is stored, and as it will be read back.
    pub(super) async fn store(&self, mut expr: &Expr) -> Result<(String, Expr)> {
        while let Expr::Nested(inner) = expr {
            expr = inner;
        }
        let mut expr = expr.clone();
        qualify(self.env, &mut expr).await?;
        each_use(&mut expr, &mut |found| {
            if let Use::Column(column) = found
                && let Expr::CompoundIdentifier(parts) = column
                && matches!(&parts[..], [table, _] if parse::name(table) == self.table.name)
            {
                *column = Expr::Identifier(parts.pop().expect("a name has a part"));
            }
        });
        let table = object_name(&full_name(self.env, self.table.schema, &self.table.name));
        let as_query = async |expr: &Expr| {
            self.save().await?;
            parse::query(&format!("SELECT {expr} FROM {table}"))
        };
        times::fix(self.env, &mut expr, as_query).await?;
        spell(&expr, parse::expression)
    }
}

pub(super) async fn query(env: &Env, mut query: Box<ast::Query>) -> Result<String> {
    qualify(env, &mut query).await?;
    times::fix(env, &mut query, async |query| Ok(query.clone())).await?;
    Ok(spell(&query, parse::query)?.0)
}

fn expressions_of(table: &mut Table) -> impl Iterator<Item = &mut String> {
    let defaults = table.columns.iter_mut().filter_map(|column| match &mut column.default {
        Some(ColumnDefault::Expression(sql) | ColumnDefault::Generated(sql)) => Some(sql),
        _ => None,
    });
    let indexes = table.indexes.iter_mut().flat_map(|index| {
        let keys = index.parts.iter_mut().filter_map(|part| match &mut part.key {
            Key::Expression { sql, .. } => Some(sql),
            Key::Column(_) => None,
        });
        keys.chain(&mut index.predicate)
    });
    defaults.chain(indexes).chain(table.checks.iter_mut().map(|check| &mut check.expression))
}

/// Keeps what a table's texts name from being dropped, once they have been copied from another's.
pub(super) async fn pin_uses(env: &Env, table: &Table) -> Result<()> {
    for sql in expressions_of(&mut table.clone()) {
        qualify(env, &mut parse::expression(sql)?).await?;
    }
    Ok(())
}

pub(super) fn rewrite_expression(sql: &mut String, visit: &mut dyn FnMut(Use<'_>)) -> Result<()> {
    let mut expr = parse::expression(sql)?;
    each_use(&mut expr, visit);
    *sql = expr.to_string();
    Ok(())
}

pub(super) fn rewrite_table(table: &mut Table, visit: &mut dyn FnMut(Use<'_>)) -> Result<()> {
    expressions_of(table).try_for_each(|sql| rewrite_expression(sql, visit))
}

/// Shows `visit` each name in each text of a definition, to change as it likes.
pub(super) fn rewrite(relation: &mut Relation, visit: &mut dyn FnMut(Use<'_>)) -> Result<()> {
    match relation {
        Relation::Table(table) => rewrite_table(Arc::make_mut(table), visit)?,
        Relation::View(view) => {
            let mut query = parse::query(&view.query)?;
            each_use(&mut query, visit);
            Arc::make_mut(view).query = query.to_string();
        }
        Relation::Sequence(_) | Relation::Virtual(_) => {}
    }
    Ok(())
}

/// Whether any text of a definition has a use that passes the test.
pub(super) fn uses(relation: &Relation, test: impl Fn(Use<'_>) -> bool) -> bool {
    let mut found = false;
    rewrite(&mut relation.clone(), &mut |used| found |= test(used)).is_ok() && found
}

pub(super) fn texts(relation: &Relation) -> Vec<String> {
    match relation {
        Relation::Table(table) => {
            expressions_of(&mut Table::clone(table)).map(std::mem::take).collect()
        }
        Relation::View(view) => vec![view.query.clone()],
        Relation::Sequence(_) | Relation::Virtual(_) => Vec::new(),
    }
}
