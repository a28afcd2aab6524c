//! `baton reset-password`. The secret opens all the data anyway, so it may open SQL too.

use anyhow::{Context, Result};
use baton_node::reset_password;
use baton_storage::Storage;

use super::{ask_any_node, say};
use crate::options::Target;

pub fn run(target: &Target) -> Result<()> {
    let password =
        baton_secrets::Name::Password.get()?.context("set BATON_PASSWORD to the new password")?;
    let secret = target.source.secret()?;
    let ask = async |storage: &Storage| {
        let reset = async |peer: &str| reset_password(storage, peer, &secret, &password).await;
        ask_any_node(storage, "reset the password", reset).await
    };
    let role = baton_host::run(1, target.with_storage(ask))?;
    say(format_args!("the superuser {role} can now log in with BATON_PASSWORD"))
}
