//! How the names of schemas, roles, types and routines are read and spelled.

use std::sync::Arc;

use baton_catalog::{Access, Directory, PG_CATALOG, Routine, Schema};
use baton_syntax::{Name, read_name};
use baton_values::{
    Context, Oid, Postgres, Result, SqlError, Type, parse_type, quote_ident, sql_error, to_text,
};

use super::relations::row_type;
use super::{Listing, built_ins};

/// Names from one session's point of view.
pub(crate) struct Names<'a> {
    pub(super) directory: Arc<Directory>,
    pub(super) path: Vec<Oid>,
    /// Without it, no row type and no user's routine is known.
    listing: Option<&'a Listing>,
}

impl<'a> Names<'a> {
    pub fn new(access: &Access, listing: Option<&'a Listing>) -> Self {
        let path = access.schemas_for(None).unwrap_or_default();
        Self { directory: access.directory(), path, listing }
    }

    pub(super) fn name(&self, text: &str) -> Result<Name> {
        read_name(self.directory.database_name(), text)
    }

    pub(super) fn schema(&self, oid: Oid) -> &str {
        match self.listing.and_then(|listing| listing.temporary_schemas().get(&oid)) {
            Some(temporary) => &temporary.name,
            None => self.directory.schema_name(oid),
        }
    }

    pub(super) fn role(&self, oid: Oid) -> Option<&str> {
        self.directory.role(oid).map(|role| role.name.as_str())
    }

    pub(super) fn qualify(&self, schema: Oid, name: &str) -> String {
        let is_own = self.directory.temporary.as_ref().is_some_and(|own| own.schema == schema);
        let schema = if is_own { baton_catalog::PG_TEMP } else { self.schema(schema) };
        format!("{}.{}", quote_ident(schema), quote_ident(name))
    }

    fn qualify_unless(&self, is_visible: bool, schema: Oid, name: &str) -> String {
        if is_visible { quote_ident(name) } else { self.qualify(schema, name) }
    }

    fn schemas_for(&self, name: &Name) -> Vec<Oid> {
        match name.qualifier() {
            Some(schema) => {
                self.directory.schema_named(schema).map(|it| it.oid).into_iter().collect()
            }
            None => self.path.clone(),
        }
    }

    /// The schema and name of an enum, a domain or a row type.
    pub(super) fn users_type(&self, oid: Oid) -> Option<(Oid, &str)> {
        let header = match (Type::from_oid(oid), self.directory.enum_type(oid)) {
            (_, Some(found)) => return Some((found.schema, &found.definition.name)),
            (Some(Type::Composite(relation)), _) => &**self.listing?.relation(relation)?,
            (None, _) => &**self.listing?.relation(oid)?,
            _ => &self.directory.domain(oid)?.header,
        };
        Some((header.schema, &header.name))
    }

    pub(super) fn find_type(&self, schemas: &[Oid], name: &str) -> Option<Oid> {
        schemas.iter().find_map(|&schema| {
            let of_rows = || {
                let relation = self.listing?.relation(self.listing?.find(&[schema], name)?)?;
                row_type(relation)
            };
            self.directory.type_named(schema, name).map(|found| found.oid()).or_else(of_rows)
        })
    }

    pub(super) fn is_type_visible(&self, oid: Oid) -> Option<bool> {
        let (_, name) = self.users_type(oid)?;
        let is_built_in = !matches!(parse_type(&quote_ident(name)), Ok(None));
        Some(!is_built_in && self.find_type(&self.path, name) == Some(oid))
    }

    /// The functions of this name in these schemas with their inputs, except those that are hidden.
    fn overloads(&self, schemas: &[Oid], name: &str) -> Vec<(Oid, Vec<Oid>)> {
        let (mut visible, mut seen) = (Vec::new(), baton_model::HashSet::default());
        // A temporary routine is found only by its qualified name. A search path always has `pg_catalog`.
        for &schema in schemas.iter().filter(|it| schemas.len() == 1 || !Schema::is_temporary(**it))
        {
            let own = self.listing.iter().flat_map(|listing| listing.routines_named(name));
            let own = own.inspect(|_| baton_values::meter::spend(1));
            let own =
                own.filter(|it| it.schema == schema).map(|it| (it.oid, it.input_types().collect()));
            for overload in built_ins::inputs_of(name).filter(|_| schema == PG_CATALOG).chain(own) {
                baton_values::meter::spend(32);
                if seen.insert(Vec::<Oid>::clone(&overload.1)) {
                    visible.push(overload);
                }
            }
        }
        visible
    }

    pub(super) fn is_routine_visible(&self, routine: &Routine) -> bool {
        self.overloads(&self.path, &routine.name).iter().any(|(oid, _)| *oid == routine.oid)
    }

    /// The name by which a call finds a user's routine.
    pub fn routine(&self, oid: Oid) -> Option<String> {
        let routine = self.listing?.routine(oid)?;
        Some(self.qualify_unless(self.is_routine_visible(routine), routine.schema, &routine.name))
    }

    /// How an OID alias prints. `context` spells the types in a `regprocedure`.
    pub fn spell(&self, context: &dyn Context, alias: Type, oid: Oid) -> Option<String> {
        match (alias, built_ins::procedure(oid)) {
            (Type::RegClass, _) => self.listing?.spell(self, oid),
            (Type::RegNamespace, _) => self.directory.schema(oid).map(|it| quote_ident(&it.name)),
            (Type::RegRole, _) => self.role(oid).map(quote_ident),
            (Type::RegProc, Some(built_in)) => Some(built_in.name.clone()),
            (Type::RegProcedure, Some(built_in)) => Some(built_in.signature()),
            (Type::RegProc, None) => {
                let routine = self.listing?.routine(oid)?;
                let found = self.overloads(&self.path, &routine.name);
                let is_alone = matches!(found[..], [(only, _)] if only == oid);
                Some(self.qualify_unless(is_alone, routine.schema, &routine.name))
            }
            (Type::RegProcedure, None) => {
                let inputs = self.listing?.routine(oid)?.input_types();
                let inputs: Vec<_> =
                    inputs.map(|ty| to_text(context, Type::RegType, &ty.into())).collect();
                Some(format!("{}({})", self.routine(oid)?, inputs.join(",")))
            }
            _ if let Some(inner) = built_ins::INNER_TYPES.iter().find(|it| it.0 == oid) => {
                Some(inner.1.into())
            }
            _ => {
                let (schema, name) = self.users_type(oid)?;
                Some(self.qualify_unless(self.is_type_visible(oid)?, schema, name))
            }
        }
    }

    /// Reads an OID alias other than `regclass`.
    pub fn read(&self, alias: Type, text: &str) -> Result<Oid> {
        if let Some(found) = self.look_up(alias, text)? {
            return Ok(found);
        }
        if matches!(alias, Type::RegProc | Type::RegProcedure) {
            let name = self.name(split_signature(text).map_or(text, |(name, _)| name))?;
            let overloads = self.overloads(&self.schemas_for(&name), &name.name).len();
            if alias == Type::RegProc && overloads > 1 {
                return Err(sql_error!(
                    AMBIGUOUS_FUNCTION,
                    "more than one function named \"{text}\""
                ));
            } else if self.listing.is_none() || Postgres::Function.has(&name.name) {
                return Err(SqlError::unsupported(format_args!("the OID of function \"{text}\"")));
            }
        }
        Err(missing(alias, text))
    }

    pub(super) fn look_up(&self, alias: Type, text: &str) -> Result<Option<Oid>> {
        match alias {
            Type::RegProcedure => return self.look_up_signature(text),
            Type::RegType => return self.look_up_type(text),
            _ => {}
        }
        let name = self.name(text)?;
        Ok(match (alias, name.qualifier()) {
            (Type::RegNamespace, None) => self.directory.schema_named(&name.name).map(|it| it.oid),
            (Type::RegRole, None) => self.directory.role_named(&name.name).map(|role| role.oid),
            (Type::RegProc, _) => match self.overloads(&self.schemas_for(&name), &name.name)[..] {
                [(only, _)] => Some(only),
                _ => None,
            },
            _ => None,
        })
    }

    fn look_up_type(&self, text: &str) -> Result<Option<Oid>> {
        let element = text.trim_end().strip_suffix("[]");
        let name = self.name(element.unwrap_or(text))?;
        let find = |own: &str| self.find_type(&self.schemas_for(&name), own);
        let array = || {
            let Ok(own) = baton_catalog::element_name(&name.name, |own| {
                Ok::<_, std::convert::Infallible>(find(own).is_some())
            });
            Some(find(own.filter(|_| element.is_none())?)? + 1)
        };
        Ok(find(&name.name).map(|oid| oid + Oid::from(element.is_some())).or_else(array))
    }

    fn look_up_signature(&self, text: &str) -> Result<Option<Oid>> {
        let (name, types) = split_signature(text).ok_or_else(|| {
            sql_error!(INVALID_TEXT_REPRESENTATION, "expected a name, and types in parentheses")
        })?;
        let read_type = |text: &str| match built_ins::codec_type(text.trim()) {
            Some(oid) => Ok(oid),
            None => parse_type(text)?
                .map_or_else(|| self.read(Type::RegType, text.trim()), |it| Ok(it.0.oid())),
        };
        let (name, wanted) =
            (self.name(name)?, types.into_iter().map(read_type).collect::<Result<Vec<_>>>()?);
        let overloads = self.overloads(&self.schemas_for(&name), &name.name);
        Ok(overloads.iter().find(|(_, inputs)| *inputs == wanted).map(|(oid, _)| *oid))
    }
}

/// The name and the types in a text such as `pay(bigint, numeric(9, 2))`.
fn split_signature(text: &str) -> Option<(&str, Vec<&str>)> {
    let (mut is_quoted, mut depth) = (false, 0);
    let mut parts = text.trim_end().strip_suffix(')')?.split(|c| {
        is_quoted ^= c == '"';
        depth += if is_quoted { 0 } else { i32::from(c == '(') - i32::from(c == ')') };
        !is_quoted && depth == 1 && matches!(c, '(' | ',')
    });
    // One more than any routine has.
    let (name, mut types) = (parts.next()?, parts.take(101).collect::<Vec<_>>());
    match types[..] {
        [] => return None,
        [only] if only.trim().is_empty() => types.clear(),
        _ => {}
    }
    Some((name, types))
}

pub(super) fn missing(alias: Type, name: &str) -> SqlError {
    match alias {
        Type::RegNamespace => sql_error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"),
        Type::RegRole => sql_error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"),
        Type::RegProc | Type::RegProcedure => {
            sql_error!(UNDEFINED_FUNCTION, "function \"{name}\" does not exist")
        }
        _ => sql_error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
    }
}
