//! Raises the view's level, once every process supports a newer one. See [`baton_model::Levels`].

use std::time::Duration;

use baton_model::{Level, Levels, View};
use baton_storage::{LEASE, Storage, Swap};

const RETRY: Duration = Duration::from_secs(1);
/// Storage looks for lapsed holds only now and then.
const SLACK: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, Eq)]
pub enum Finalized {
    Raised(Level),
    /// No process supports a newer level than this one.
    Already(Level),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalizeError {
    #[error("no node is a member, so nothing shows which release the nodes run; start them first")]
    NoMembers,
    #[error(
        "the server at {0} does not answer, so its release is unknown; start it or replace it first"
    )]
    Unreachable(String),
    #[error("level {level} is not yet supported by {}; run the new release there first", .behind.join(", "))]
    Behind { level: Level, behind: Vec<String> },
    #[error(transparent)]
    Storage(#[from] baton_storage::Error),
}

/// It fails if some processes support a newer level and others don't. A node that is neither a member nor
/// asking to join is not counted, and can come back only with the new release. Storage itself refuses
/// while a backup or an archive may lack the level.
pub async fn finalize(storage: &Storage) -> Result<Finalized, FinalizeError> {
    // The mirrors say who is asking to join ahead of any answer.
    storage.view().await;
    loop {
        let mut processes = vec![("this program".to_owned(), storage.levels())];
        for server in storage.spread_afresh().await.into_iter().flat_map(|spread| spread.servers) {
            let heard =
                server.condition.ok_or(FinalizeError::Unreachable(server.address.clone()))?;
            processes.push((format!("the block server at {}", server.address), heard.levels));
        }
        for mirror in storage.mirrors().await {
            let levels = mirror.levels.ok_or(FinalizeError::Unreachable(mirror.address.clone()))?;
            processes.push((format!("the mirror at {}", mirror.address), levels));
        }
        let roster = storage.roster();
        let view = &roster.view;
        if view.members.is_empty() {
            return Err(FinalizeError::NoMembers);
        }
        let members = view.members.iter().map(|member| (member.node, member.levels));
        let nodes = members.chain(roster.joiners.iter().map(|joiner| (joiner.node, joiner.levels)));
        processes.extend(nodes.map(|(node, levels)| (format!("node {node}"), levels)));
        let Some(level) = next_level(view.level, processes)? else {
            return Ok(Finalized::Already(view.level));
        };
        // The swap fails if a member or a joiner has come or gone since the roster was read.
        let next = View { number: view.number.next(), level, ..View::clone(view) };
        if storage.swap_view(next, &roster.joiners).await? == Swap::Installed {
            return Ok(Finalized::Raised(level));
        }
    }
}

/// Like [`finalize`]. Storage can't tell a follower that has stopped from a slow one until its hold lapses,
/// so this calls `on_wait` and waits for that.
pub async fn finalize_patiently(
    storage: &Storage,
    on_wait: impl FnOnce(),
) -> Result<Finalized, FinalizeError> {
    let (began, mut on_wait) = (baton_host::now(), Some(on_wait));
    loop {
        let is_last = began.elapsed() > LEASE + SLACK;
        match finalize(storage).await {
            Err(FinalizeError::Storage(baton_storage::Error::OldFollower(_))) if !is_last => {}
            outcome => return outcome,
        }
        if let Some(tell) = on_wait.take() {
            tell();
        }
        baton_host::sleep(RETRY).await;
    }
}

fn next_level(
    now: Level,
    processes: Vec<(String, Levels)>,
) -> Result<Option<Level>, FinalizeError> {
    let (level, count) = (now.next(), processes.len());
    let behind = processes.into_iter().filter(|(_, levels)| !levels.supports(level));
    match Vec::from_iter(behind.map(|(name, _)| name)) {
        behind if behind.is_empty() || baton_host::planted!("finalize-leaves-a-process-behind") => {
            Ok(Some(level))
        }
        behind if behind.len() == count => Ok(None),
        behind => Err(FinalizeError::Behind { level, behind }),
    }
}
