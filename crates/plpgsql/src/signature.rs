//! What a body is given and must return, with every polymorphic type resolved.

use std::sync::Arc;

use baton_catalog::{Declared, ParameterMode, Routine};
use baton_query::{CallTypes, Environment};
use baton_values::{Text, Type, to_text};

use crate::layout::Layout;

#[derive(Debug)]
pub struct Signature {
    /// It qualifies the parameters, as a block's label does its variables.
    pub(crate) name: Text,
    /// As an error's context has it.
    pub(crate) shown: String,
    pub(crate) kind: Kind,
    pub(crate) parameters: Vec<Parameter>,
    /// The names of a trigger's transition tables, each with the parameter that holds its rows.
    pub(crate) tables: Vec<(Text, usize)>,
    pub(crate) result: Declared,
    /// The fields that a `record` result must have, if any are known.
    pub(crate) columns: Option<Arc<Layout>>,
    pub(crate) returns_set: bool,
    /// Whether the transaction may end while it runs.
    pub(crate) may_commit: bool,
    /// The variable `$0` then has the result's type.
    pub(crate) has_polymorphic_result: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Function,
    Procedure,
    Trigger,
}

#[derive(Debug)]
pub(crate) struct Parameter {
    pub name: Option<Text>,
    pub ty: Declared,
    pub mode: ParameterMode,
}

impl Signature {
    pub fn of_call(env: &dyn Environment, routine: &Routine, types: &CallTypes) -> Self {
        let resolved = |declared: Declared, ty| types.polymorphs.declared(declared, ty);
        let parameters: Vec<_> = (routine.parameters.iter().zip(&types.arguments))
            .map(|(parameter, &ty)| Parameter {
                name: parameter.name.as_deref().map(Text::from),
                ty: resolved(parameter.ty, ty),
                mode: parameter.mode,
            })
            .collect();
        let outputs = parameters.iter().filter(|it| it.mode.is_output()).map(|it| it.ty);
        let outputs: Vec<_> = outputs.collect();
        let columns = types.columns.as_ref().filter(|_| types.result == Type::Record);
        let columns = columns.map(|shape| match outputs.len() > 1 || routine.is_procedure {
            true => Arc::new(Layout { shape: shape.clone(), fields: outputs, ty: Type::Record }),
            false => Layout::of_shape(shape),
        });
        let inputs: Vec<_> =
            routine.input_types().map(|oid| to_text(env, Type::RegType, &oid.into())).collect();
        Self {
            name: routine.name.as_str().into(),
            shown: format!("{}({})", shown_name(env, routine), inputs.join(",")),
            kind: if routine.is_procedure { Kind::Procedure } else { Kind::Function },
            parameters,
            tables: Vec::new(),
            result: resolved(routine.result, types.result),
            columns,
            may_commit: routine.is_procedure
                && !routine.security_definer
                && routine.settings.is_empty(),
            returns_set: routine.returns_set,
            has_polymorphic_result: routine.result.ty != types.result,
        }
    }

    /// That of a `DO` block.
    pub fn anonymous() -> Self {
        const NAME: &str = "inline_code_block";
        Self {
            name: NAME.into(),
            shown: NAME.into(),
            kind: Kind::Function,
            parameters: Vec::new(),
            tables: Vec::new(),
            result: Type::Void.into(),
            columns: None,
            may_commit: true,
            returns_set: false,
            has_polymorphic_result: false,
        }
    }

    /// The slots of the output parameters. Each parameter's slot is its position.
    pub(crate) fn outputs(&self) -> impl Iterator<Item = usize> {
        (0..self.parameters.len()).filter(|&at| self.parameters[at].mode.is_output())
    }

    pub(crate) fn inputs(&self) -> impl Iterator<Item = usize> {
        (0..self.parameters.len()).filter(|&at| self.parameters[at].mode.is_input())
    }

    pub(crate) fn has_outputs(&self) -> bool {
        self.outputs().next().is_some()
    }
}

/// With its schema, unless that is on the search path.
pub(crate) fn shown_name(env: &dyn Environment, routine: &Routine) -> String {
    let (access, name) = (env.access(), baton_values::quote_ident(&routine.name));
    if access.search_path().contains(&routine.schema) {
        return name;
    }
    format!("{}.{name}", baton_values::quote_ident(access.directory().schema_name(routine.schema)))
}
