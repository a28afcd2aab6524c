//! The grammar of expressions, queries and changes to rows, by recursive descent.

mod call;
mod change;
mod from;
mod operand;
mod operator;
mod query;
mod types;
mod window;
