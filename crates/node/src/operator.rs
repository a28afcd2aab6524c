//! Questions put to a node over its peer port, by an operator's command or by another node's
//! cluster page. A connection carries one question and its answer.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use baton_membership::connect_operator;
use baton_model::BlockId;
use baton_sql::TablePiece;
use baton_storage::Storage;
use baton_wire::{HANDSHAKE_TIME, Receiver, Secret, Sender, WireError};
use futures::future::{Either, select};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::check::{Findings, Progress, lead, run_here};
use crate::cluster::{Report, Supplement};
use crate::node::State;

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Check,
    Report,
    ResetPassword(String),
    Mend(BTreeSet<BlockId>),
    /// The pieces of a check that another node leads. The answer is `None` after any failure.
    CheckBlocks(baton_tree::CheckPiece),
    TallyRows(TablePiece),
}

#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error(transparent)]
    Unfinished(#[from] Unfinished),
    #[error("the node at that address has lost this storage, or runs on another copy of it")]
    OtherStorage,
}

/// Why a node could not finish what it was asked.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Unfinished {
    #[error("it is not serving")]
    NotServing,
    #[error("it was evicted during the check")]
    Evicted,
    #[error("it could not read the trees: {0}")]
    Trees(String),
    #[error("it could not read the indexes: {0}")]
    Indexes(String),
    #[error("it could not change the role: {0}")]
    Role(String),
    #[error("it could not write the damaged blocks again: {0}")]
    Blocks(String),
}

/// What the leader of a check sends, until it has ended.
#[derive(Serialize, Deserialize)]
enum CheckNews {
    Progress(Progress),
    Ended(Result<Findings, Unfinished>),
}

/// Has the node whose peer port is `peer` lead a check of the whole database.
pub async fn check(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
    progress: impl Fn(Progress),
) -> Result<Findings, OperatorError> {
    let (_sender, mut receiver) = put(storage, peer, secret, Question::Check).await?;
    loop {
        match receiver.recv().await? {
            CheckNews::Progress(news) => progress(news),
            CheckNews::Ended(findings) => return Ok(findings?),
        }
    }
}

/// Has the node at `peer` write again those `damaged` blocks that it can without loss. Returns them.
pub async fn mend(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
    damaged: &BTreeSet<BlockId>,
) -> Result<Vec<BlockId>, OperatorError> {
    let question = Question::Mend(damaged.clone());
    Ok(ask::<Result<_, Unfinished>>(storage, peer, secret, question).await??)
}

/// Has the node at `peer` give the first superuser this password. Returns that role's name.
pub async fn reset_password(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
    password: &str,
) -> Result<String, OperatorError> {
    Ok(ask::<Result<_, Unfinished>>(
        storage,
        peer,
        secret,
        Question::ResetPassword(password.into()),
    )
    .await??)
}

pub(crate) async fn report(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
) -> Result<(Report, Option<Supplement>), OperatorError> {
    let (_sender, mut receiver) = put(storage, peer, secret, Question::Report).await?;
    Ok((receiver.recv().await?, receiver.recv().await.ok()))
}

pub(crate) async fn ask<T: DeserializeOwned>(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
    question: Question,
) -> Result<T, OperatorError> {
    let (_sender, mut receiver) = put(storage, peer, secret, question).await?;
    Ok(receiver.recv().await?)
}

async fn put(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
    question: Question,
) -> Result<(Sender, Receiver), OperatorError> {
    let connection = connect_operator(storage, peer, secret).await?;
    let (sender, receiver) = connection.ok_or(OperatorError::OtherStorage)?;
    sender.send(&question);
    Ok((sender, receiver))
}

pub(crate) async fn serve(state: Arc<State>) {
    let membership = state.membership();
    loop {
        let (sender, receiver) = membership.next_operator().await;
        baton_host::spawn(answer(state.clone(), sender, receiver));
    }
}

async fn answer(state: Arc<State>, sender: Sender, mut receiver: Receiver) {
    match baton_host::timeout(HANDSHAKE_TIME, receiver.recv()).await {
        Ok(Ok(Question::Check)) => {
            let tell = |progress| sender.send(&CheckNews::Progress(progress));
            match select(pin!(lead(&state, &tell)), pin!(receiver.recv::<()>())).await {
                Either::Left((findings, _)) => sender.send(&CheckNews::Ended(findings)),
                Either::Right((_, check)) if baton_host::planted!("check-outlives-its-command") => {
                    drop(check.await);
                }
                Either::Right(_) => tracing::info!("the check stops, since its command has ended"),
            }
        }
        Ok(Ok(Question::CheckBlocks(piece))) => sender.send(&run_here(&state, piece).await.ok()),
        Ok(Ok(Question::TallyRows(piece))) => sender.send(&run_here(&state, piece).await.ok()),
        Ok(Ok(Question::Report)) => {
            let report = Report::of(&state);
            sender.send(&report);
            sender.send(&Supplement::of(&state, &report));
        }
        Ok(Ok(Question::ResetPassword(password))) => {
            let reset = state.engine.reset_password(&password).await;
            if let Ok(role) = &reset {
                tracing::warn!(role, "an operator has reset the superuser's password");
            }
            sender.send(&reset.map_err(|error| Unfinished::Role(error.to_string())));
        }
        Ok(Ok(Question::Mend(damaged))) => sender.send(&mend_here(&state, damaged).await),
        Ok(Err(_)) | Err(_) => return,
    }
    sender.drained(0).await;
}

async fn mend_here(state: &State, damaged: BTreeSet<BlockId>) -> Result<Vec<BlockId>, Unfinished> {
    state
        .serving()?
        .database
        .mend(damaged)
        .await
        .map_err(|error| Unfinished::Blocks(error.to_string()))
}
