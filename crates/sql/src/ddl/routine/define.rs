//! Makes a routine's definition from its `CREATE`, under PostgreSQL's rules for one.

use baton_catalog::{
    Declared, Header, Hints, Language, Parallel, Parameter, ParameterMode, Routine,
};
use baton_query::Purpose;
use baton_syntax::ast::BaseType;
use baton_syntax::code::{ArgumentMode, Body, CreateRoutine, Returns, RoutineKind, RoutineOption};
use baton_syntax::{DeclaredType, Name};
use baton_transactions::{TableLock, Wait};
use baton_values::{Category, Result, SqlError, Type, Volatility, sql_error};

use crate::ddl::column::pinned_type;
use crate::ddl::{Env, defaults, no_relation, stored};
use crate::environment::Environment;
use crate::settings::MAX_SETTINGS;

const MAX_ARGUMENTS: usize = 100;
const MAX_RESULT_COLUMNS: usize = 1600;

fn invalid(message: impl std::fmt::Display) -> SqlError {
    sql_error!(INVALID_FUNCTION_DEFINITION, "{message}")
}

/// The type of a parameter, a result or a variable.
pub(crate) async fn declared_type(env: &Environment, written: &DeclaredType) -> Result<Declared> {
    let relation = async |name: &Name| {
        let found =
            env.access.find(name.qualifier(), &name.name, TableLock::AccessShare, Wait::Block);
        match found.await? {
            Some(baton_catalog::Named::Relation(found)) if found.row_columns().is_some() => {
                Ok(found)
            }
            _ => Err(no_relation(name)),
        }
    };
    match written {
        DeclaredType::Named(name) => match &name.base {
            BaseType::Named(base, _)
                if matches!(base.qualifier(), None | Some("pg_catalog"))
                    && !name.is_array
                    && base.name.starts_with("any")
                    && let Some(ty) = Type::BUILT_IN.iter().find(|ty| ty.name() == base.name) =>
            {
                Ok((*ty).into())
            }
            _ => baton_query::resolve_type(env, name).await,
        },
        DeclaredType::RowOf(name) => env.access.row_type_of(&relation(name).await?).await,
        DeclaredType::Of(parts) => {
            let (column, table) = parts.split_last().expect("a name has a part");
            let table = relation(&Name::from_parts(Some(&env.database.name), table)?).await?;
            let mut columns = table.row_columns().into_iter().flatten();
            let found = columns.find(|it| it.name == *column && !it.dropped).ok_or_else(|| {
                let table = &table.name;
                sql_error!(
                    UNDEFINED_COLUMN,
                    "column \"{column}\" of relation \"{table}\" does not exist"
                )
            })?;
            Ok(found.declared())
        }
    }
}

/// A signature keeps no modifier, unless it is a domain's.
async fn signature_type(env: &Env, written: &DeclaredType) -> Result<Declared> {
    Ok(pinned_type(env, async || declared_type(env, written).await).await?.unmodified())
}

pub(super) async fn routine(env: &Env, header: Header, create: &CreateRoutine) -> Result<Routine> {
    let written = create.body.as_ref().ok_or_else(|| invalid("no function body specified"))?;
    let (body, implied) = match written {
        Body::Text(text) => (text.clone(), None),
        _ => (String::new(), Some("sql")),
    };
    let language = language(
        create.language.as_deref().or(implied).ok_or_else(|| invalid("no language specified"))?,
    )?;
    let (parameters, is_procedure) =
        (parameters(env, create).await?, create.kind == RoutineKind::Procedure);
    check_parameters(&parameters, is_procedure)?;
    let returns_set = matches!(create.returns, Some(Returns::SetOf(_) | Returns::Table(_)));
    let rows = if returns_set { 1000.0 } else { 0.0 };
    let mut routine = Routine {
        header,
        revision: 0,
        is_procedure,
        result: result(env, create, &parameters).await?,
        parameters,
        returns_set,
        language,
        body,
        volatility: Volatility::Volatile,
        strict: false,
        security_definer: false,
        settings: Vec::new(),
        hints: Hints { leakproof: false, parallel: Parallel::Unsafe, cost: 100.0, rows },
        extension: None,
        standard_body: None,
    };
    apply_options(env, &mut routine, &create.options).await?;
    check_pseudo_types(&routine)?;
    routine.standard_body = Box::pin(super::standard::body(env, &routine, written)).await?;
    Ok(routine)
}

fn language(name: &str) -> Result<Language> {
    Language::ALL.into_iter().find(|language| language.name() == name).ok_or_else(|| match name {
        "c" | "internal" => SqlError::unsupported(format_args!("LANGUAGE {name}")),
        _ => sql_error!(UNDEFINED_OBJECT, "language \"{name}\" does not exist"),
    })
}

async fn parameters(env: &Env, create: &CreateRoutine) -> Result<Vec<Parameter>> {
    let columns = match &create.returns {
        Some(Returns::Table(columns)) => &columns[..],
        _ => &[],
    };
    let outputs = create.arguments.iter().filter(|it| it.mode == Some(ArgumentMode::Out)).count();
    if create.arguments.len() - outputs > MAX_ARGUMENTS {
        return Err(sql_error!(
            TOO_MANY_ARGUMENTS,
            "functions cannot have more than {MAX_ARGUMENTS} arguments"
        ));
    }
    if outputs + columns.len() > MAX_RESULT_COLUMNS {
        return Err(sql_error!(
            TOO_MANY_COLUMNS,
            "a result can have at most {MAX_RESULT_COLUMNS} columns"
        ));
    }
    let mut parameters = Vec::new();
    for argument in &create.arguments {
        let mode = match argument.mode {
            None | Some(ArgumentMode::In) => ParameterMode::In,
            Some(ArgumentMode::Out) => ParameterMode::Out,
            Some(ArgumentMode::InOut) => ParameterMode::InOut,
            Some(ArgumentMode::Variadic) => ParameterMode::Variadic,
        };
        if mode.is_output() && !columns.is_empty() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "OUT and INOUT arguments aren't allowed in TABLE functions"
            ));
        }
        let (ty, mut default) = (signature_type(env, &argument.ty).await?, None);
        if let Some(text) = &argument.default {
            let target = family(ty.ty).is_none().then(|| ty.for_default(&env.access.directory()));
            default = Some(stored::expression(env, None, text, Purpose::Default, target).await?);
        }
        parameters.push(Parameter { name: argument.name.clone(), mode, ty, default });
    }
    for (name, written) in columns {
        let (name, ty) = (Some(name.clone()), signature_type(env, written).await?);
        parameters.push(Parameter { name, mode: ParameterMode::Table, ty, default: None });
    }
    Ok(parameters)
}

fn check_parameters(parameters: &[Parameter], is_procedure: bool) -> Result<()> {
    for (at, Parameter { name, mode, ty, default }) in parameters.iter().enumerate() {
        let earlier = || parameters[..at].iter();
        // A call of a procedure has a place for each of its outputs too.
        let is_passed = mode.is_input() || is_procedure;
        let is_array = ty.ty.element().is_some()
            || matches!(ty.ty, Type::AnyArray | Type::AnyCompatibleArray | Type::Any);
        let clashes = |other: &Parameter| {
            other.name == *name
                && (other.mode.is_input() && mode.is_input()
                    || other.mode.is_output() && mode.is_output())
        };
        if is_passed && earlier().any(|other| other.mode == ParameterMode::Variadic) {
            return Err(invalid("VARIADIC parameter must be the last input parameter"));
        } else if *mode == ParameterMode::Variadic && !is_array {
            return Err(invalid("VARIADIC parameter must be an array"));
        } else if let Some(name) = name.as_ref().filter(|_| earlier().any(clashes)) {
            return Err(invalid(format_args!("parameter name \"{name}\" used more than once")));
        } else if default.is_some() && !mode.is_input() {
            return Err(invalid("only input parameters can have default values"));
        } else if default.is_none() && is_passed && earlier().any(|it| it.default.is_some()) {
            return Err(invalid(
                "input parameters after one with a default value must also have defaults",
            ));
        }
    }
    Ok(())
}

async fn result(env: &Env, create: &CreateRoutine, parameters: &[Parameter]) -> Result<Declared> {
    let outputs: Vec<_> = parameters.iter().filter(|it| it.mode.is_output()).collect();
    let implied = match (&outputs[..], create.kind) {
        ([], RoutineKind::Procedure) => Some(Type::Void.into()),
        ([], _) => None,
        ([only], RoutineKind::Function) => Some(only.ty),
        _ => Some(Type::Record.into()),
    };
    let Some(Returns::One(written) | Returns::SetOf(written)) = &create.returns else {
        return implied.ok_or_else(|| invalid("function result type must be specified"));
    };
    match (signature_type(env, written).await?, implied) {
        (declared, Some(implied)) if declared != implied => Err(invalid(format_args!(
            "function result type must be {} because of OUT parameters",
            implied.ty
        ))),
        (declared, _) => Ok(declared),
    }
}

/// The polymorphic types of one family all follow from any one of them.
fn family(ty: Type) -> Option<Type> {
    match ty {
        Type::AnyElement | Type::AnyArray | Type::AnyNonArray | Type::AnyEnum => {
            Some(Type::AnyElement)
        }
        Type::AnyCompatible | Type::AnyCompatibleArray => Some(Type::AnyCompatible),
        _ => None,
    }
}

fn check_pseudo_types(routine: &Routine) -> Result<()> {
    let results = routine.outputs().map(|output| output.ty.ty).chain([routine.result.ty]);
    let is_given = |wanted| routine.inputs().any(|input| family(input.ty.ty) == Some(wanted));
    if !results.filter_map(family).all(is_given) {
        return Err(invalid("cannot determine result data type")
            .with_detail("A polymorphic result requires an input of the same family of types."));
    }
    let is_sql = routine.language == Language::Sql;
    let refusal = |fault: String| match is_sql {
        true => invalid(format_args!("SQL functions cannot {fault}")),
        false => sql_error!(FEATURE_NOT_SUPPORTED, "PL/pgSQL functions cannot {fault}"),
    };
    let has_values = |ty: Type| {
        !matches!(ty.element().unwrap_or(ty).category(), Category::Pseudo | Category::Unknown)
            || family(ty).is_some()
    };
    match routine.result.ty {
        Type::Trigger | Type::EventTrigger if !is_sql && routine.inputs().next().is_some() => {
            return Err(invalid("trigger functions cannot have declared arguments"));
        }
        Type::Trigger | Type::EventTrigger if !is_sql => {}
        Type::Record | Type::Void => {}
        ty if has_values(ty) => {}
        ty => return Err(refusal(format!("return type {ty}"))),
    }
    let unfit = routine.parameters.iter().find(|it| {
        let may_be_record = !(is_sql && it.mode.is_input());
        !(has_values(it.ty.ty) || it.ty.ty == Type::Record && may_be_record)
    });
    match unfit.map(|it| (it.ty.ty, it.mode.is_input())) {
        Some((ty, false)) if is_sql => {
            Err(baton_values::SqlError::unsupported(format_args!("an output of type {ty}")))
        }
        Some((ty, _)) => Err(refusal(format!("accept type {ty}"))),
        None => Ok(()),
    }
}

pub(super) async fn apply_options(
    env: &Env,
    routine: &mut Routine,
    options: &[RoutineOption],
) -> Result<()> {
    use RoutineOption::{Reset, SecurityDefiner, Set, SetFromCurrent};
    let positive = |word: &str, number: &str| match number.parse::<f32>() {
        Ok(number) if number > 0.0 && number.is_finite() => Ok(number),
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "{word} must be positive")),
    };
    for option in options {
        env.pace().await?;
        match option {
            SecurityDefiner(is_on) => routine.security_definer = *is_on,
            Set(name, values) => put_setting(routine, defaults::check(env, name, values)?)?,
            Reset(Some(name)) => put_setting(routine, defaults::check(env, name, &[])?)?,
            Reset(None) => routine.settings.clear(),
            SetFromCurrent(name) => {
                let (name, _) = defaults::check(env, name, &[])?;
                let value = env.session.settings.borrow().get(&name)?.1.to_owned();
                put_setting(routine, (name, Some(value)))?;
            }
            _ if routine.is_procedure => {
                return Err(invalid("invalid attribute in procedure definition"));
            }
            RoutineOption::Volatility(volatility) => routine.volatility = *volatility,
            RoutineOption::Strict(is_on) => routine.strict = *is_on,
            RoutineOption::Leakproof(is_on) => {
                if *is_on {
                    env.require_superuser("define a leakproof function")?;
                }
                routine.hints.leakproof = *is_on;
            }
            RoutineOption::Parallel(word) => {
                routine.hints.parallel = match word.as_str() {
                    "safe" => Parallel::Safe,
                    "restricted" => Parallel::Restricted,
                    "unsafe" => Parallel::Unsafe,
                    _ => {
                        let message = "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE";
                        return Err(sql_error!(SYNTAX_ERROR, "{message}"));
                    }
                }
            }
            RoutineOption::Cost(number) => routine.hints.cost = positive("COST", number)?,
            RoutineOption::Rows(number) if routine.returns_set => {
                routine.hints.rows = positive("ROWS", number)?
            }
            RoutineOption::Rows(_) => {
                let message = "ROWS is not applicable when function does not return a set";
                return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
            }
        }
    }
    Ok(())
}

/// A setting keeps its place in the list. One without a value leaves it.
fn put_setting(routine: &mut Routine, (name, value): (String, Option<String>)) -> Result<()> {
    let at = routine.settings.iter().position(|(other, _)| *other == name);
    let place = at.map_or(routine.settings.len()..routine.settings.len(), |at| at..at + 1);
    routine.settings.splice(place, value.map(|value| (name, value)));
    // No session could call it.
    if routine.settings.len() > MAX_SETTINGS && at.is_none() {
        let message = format!("a routine may have at most {MAX_SETTINGS} settings");
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
    }
    Ok(())
}
