//! How the functions that need a session are declared.

/// Lists functions for the binder: `name(parameter types) -> result, volatility;`. They are
/// strict unless `, strict: false` follows.
macro_rules! declare_functions {
    ($($name:ident($($param:ident),*) -> $result:expr, $volatility:ident $(, strict: $strict:literal)?;)+) => {
        pub(crate) static FUNCTIONS: &[baton_query::SessionFunction] = {
            use baton_values::Type::*;
            &[$(baton_query::SessionFunction {
                name: stringify!($name),
                params: &[$($param),*],
                result: $result,
                volatility: baton_values::Volatility::$volatility,
                strict: true $(&& $strict)?,
            }),+]
        };
    };
}
pub(crate) use declare_functions;
