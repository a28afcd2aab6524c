//! How a block server finds out, at its start, what its folder is worth.
//!
//! A folder can't tell by itself that it has been swapped or rolled back, and the root can't either. So
//! each shows the other how far it has seen it get. A folder that reaches the root's record keeps its
//! seats. An empty or older one becomes a new server, to which the seats move from the other copies. The
//! old server stays in the map until then, so its right folder can still come back and vote.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{blocking, planted, rare, sleep, timeout};
use futures::future::{join_all, select};

use super::folder::{Folder, Taken};
use super::liaison::{Liaison, Root};
use super::record::{Identity, Record};
use super::{BlockServerConfig, kinship};
use crate::client::{Link, Servers, find_database};
use crate::map::{Amendment, Enrolment, Map, ServerId, Standing};
use crate::protocol::{Purpose, Request};
use crate::seats::Incarnation;
use crate::server::ServerError;
use crate::{Condition, ConnectError};

const RETRY: Duration = Duration::from_millis(100);
/// How long the other block servers get to answer, before the operator is told of the wait.
const PATIENCE: Duration = Duration::from_secs(1);
const DIAL_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
pub enum NotAdmitted {
    #[error(
        "nobody could reach this server at {0}: give --advertise, or --listen with this machine's address"
    )]
    NoAddress(SocketAddr),
    #[error(
        "another server is running at {0}: give this one an --advertise of its own, or stop that one"
    )]
    AddressInUse(String),
    #[error("cannot use the root: {0}")]
    Root(#[from] ConnectError),
    #[error("{0}")]
    Refused(String),
    #[error(
        "the database at --storage doesn't know this folder, so the folder is another database's: correct \
         --storage or --dir, or start on an empty folder"
    )]
    OtherDatabase,
    #[error("--replaces names {0}, and no block server is there: `baton status` lists them")]
    NobodyToReplace(String),
    #[error(
        "this folder is {0}, and the server at {1} had blocks that can't be rebuilt from the others: \
         check that its disk is mounted and start on its latest folder, or restore a backup"
    )]
    NoOtherCopies(&'static str, String),
    #[error(
        "this is an older copy of the folder of the block server at {0}: start on an empty folder, and \
         give --replaces if it is to take that server's place"
    )]
    OlderElsewhere(String),
    #[error(
        "a copy of this folder has been started since, and has taken its place: don't use this one again"
    )]
    Superseded,
    #[error(
        "the root's folders are older than this one: stop the nodes and start the root on its latest \
         folders, or restore a backup; if they were put back on purpose, start this server on its \
         folder of that time, or with three copies on an empty one"
    )]
    OlderRoot,
    #[error(
        "this folder has seen writes that the root at --storage lacks, so one of them is of a copy of the \
         database, or the root's folders are older: correct --storage or --dir, or start the root on its \
         latest folders"
    )]
    OtherHistory,
}

pub struct Admitted {
    pub id: ServerId,
    pub incarnation: Incarnation,
    pub folder: Folder,
    pub root: Root,
}

struct Candidate<'a> {
    config: &'a BlockServerConfig,
    address: String,
    liaison: Arc<Liaison>,
}

/// The others reach this server at `address`.
pub async fn admit(config: &BlockServerConfig, address: String) -> Result<Admitted, ServerError> {
    loop {
        match attempt(config, address.clone()).await? {
            Some(admitted) => return Ok(admitted),
            // The root that it met may have been an older copy, so it forgets all that that one said.
            None => tracing::warn!("waiting for a majority of the root"),
        }
    }
}

/// None if the root stops answering.
async fn attempt(
    config: &BlockServerConfig,
    address: String,
) -> Result<Option<Admitted>, ServerError> {
    let opening = config.clone();
    let (taken, record) = blocking(move || Taken::new(&opening)).await?;
    let seeds = config.root.split(',').map(str::to_owned).collect();
    let link = Arc::new(Link::new(seeds, &config.secret));
    find_root(&link).await?;
    let candidate = Candidate { config, address, liaison: Arc::new(Liaison::new(link)) };

    // Another database's folder must not show its witnesses, or the root would take itself for older.
    let own = record.as_ref().map(|it| it.history.folder());
    let Some(map) = candidate.first_map(own).await? else { return Ok(None) };
    candidate.check_address(&map, own).await?;
    let (mut folder, mut replaces) = match record {
        Some(record) if map.with_folder(record.history.folder()).is_some() => {
            (candidate.open(taken, record, false).await?, None)
        }
        Some(record) if record.is_enrolled => return Err(NotAdmitted::OtherDatabase.into()),
        record => {
            let predecessor = candidate.predecessor(&map, "empty")?;
            let saves = record.map_or(0, |record| record.saves);
            (candidate.begin_anew(taken, saves, &map).await?, predecessor)
        }
    };
    let found = folder.record.lock().clone();
    if let Some(id) = map.with_folder(folder.history.folder()) {
        let checked =
            kinship::check(&Root::open(&candidate.liaison), id, &folder, &candidate.address).await;
        if !kinship::or_dispute(checked, &candidate.liaison, &folder).await? {
            return Ok(None);
        }
    }
    let last_batch = folder.health.progress().blocks;
    candidate.liaison.resume_from(found.basis.clone(), found.recorded(), last_batch);
    candidate.liaison.link.known().folder = Some(folder.history.folder());
    let (root, mut is_first_run) = (Root::open(&candidate.liaison), false);
    loop {
        let newest = root.newest_map().await.map_err(ServerError::from);
        let Some(map) = kinship::or_dispute(newest, &root.liaison, &folder).await? else {
            return Ok(None);
        };
        let (address, zone) = (candidate.address.clone(), config.zone.clone());
        let incarnation = Incarnation::default();
        let enrolment =
            Enrolment { folder: folder.history.folder(), address, zone, replaces, incarnation };
        let Some(id) = map.with_folder(enrolment.folder) else {
            root.amend(Amendment::Enrol(enrolment)).await?;
            is_first_run = true;
            continue;
        };
        let here = map.at_address(&candidate.address);
        let standing = map.server(id).standing;
        let was_replaced_here = standing == Standing::Gone && here.is_some();
        if !was_replaced_here
            && let Some(incarnation) =
                kinship::or_dispute(claim(&root, id, &folder).await, &root.liaison, &folder).await?
        {
            let replaces = here.filter(|_| standing == Standing::Leaving { heir: here });
            // A new folder has no earlier run to fence, and all nodes would dial it a second time.
            if !is_first_run {
                root.amend(Amendment::Enrol(Enrolment { replaces, incarnation, ..enrolment }))
                    .await?;
            }
            folder.record.lock().served_at = Some(candidate.address);
            kinship::note_root(&root.liaison, &folder);
            return Ok(Some(Admitted { id, incarnation, folder, root }));
        }

        rare!("slices-folder-is-older");
        let elsewhere = || NotAdmitted::OlderElsewhere(map.server(id).address.clone());
        let predecessor = candidate.predecessor(&map, "an older copy")?.ok_or_else(elsewhere)?;
        // It may be all that is left, as when the operator has rolled back everything but the root.
        if candidate.do_the_others_answer(&map, predecessor).await {
            tracing::warn!(
                "this folder is an older copy, so it is emptied and rebuilt from the other servers"
            );
            let saves = folder.record.lock().saves;
            (folder, replaces) =
                (candidate.begin_anew(folder.close(), saves, &map).await?, Some(predecessor));
        } else {
            tracing::warn!(
                "this folder is an older copy, and is left alone until the other servers can rebuild it"
            );
            sleep(PATIENCE).await;
        }
    }
}

async fn find_root(link: &Link) -> Result<(), NotAdmitted> {
    let mut told = String::new();
    while let Err(error) = find_database(link).await {
        if error.is_permanent() {
            return Err(error.into());
        } else if std::mem::replace(&mut told, error.to_string()) != told {
            tracing::warn!(%error, "waiting for the root");
        }
        sleep(RETRY).await;
    }
    Ok(())
}

/// Begins an incarnation, unless the folder falls short of the root's record (rule 3). The record is read
/// before the claim too, so that an older copy does not stop a server that runs on the right folder.
async fn claim(
    root: &Root,
    id: ServerId,
    folder: &Folder,
) -> Result<Option<Incarnation>, ServerError> {
    let mut incarnation = Incarnation::default();
    loop {
        let condition = Condition::starting(root.liaison.link.levels);
        let record = root.check_in(id, incarnation, None, condition).await?;
        if !folder.reaches(&record) && !planted!("slices-trust-an-older-folder") {
            return Ok(None);
        } else if record.claimed == incarnation && incarnation != Incarnation::default() {
            return Ok(Some(incarnation));
        }
        let latest = record.claimed.max(root.liaison.map().server(id).incarnation);
        incarnation = latest.successor(baton_host::random_u64() as u32);
    }
}

impl Candidate<'_> {
    /// The newest map, or any that lists the folder. A root without a majority may be waiting for this
    /// folder's witnesses.
    async fn first_map(&self, folder: Option<u64>) -> Result<Option<Arc<Map>>, NotAdmitted> {
        let (root, link) = (Root::open(&self.liaison), &self.liaison.link);
        let listing = async {
            loop {
                let map = link.chart.layout().map(|layout| layout.map.clone());
                if map.as_ref().zip(folder).is_some_and(|(map, it)| map.with_folder(it).is_some()) {
                    return Ok(map);
                }
                sleep(RETRY).await;
                find_root(link).await?;
            }
        };
        select(pin!(listing), pin!(root.newest_map())).await.factor_first().0
    }

    /// The map's server at this address must be gone before another folder takes its place. This process
    /// answers nobody yet, so whoever does is another.
    async fn check_address(&self, map: &Map, folder: Option<u64>) -> Result<(), NotAdmitted> {
        let holder = map.at_address(&self.address).map(|id| map.server(id).folder);
        if holder.is_some_and(|it| Some(it) != folder)
            && !planted!("slices-oust-a-running-server")
            && self.liaison.link.path_works(&self.address, DIAL_PATIENCE).await
        {
            return Err(NotAdmitted::AddressInUse(self.address.clone()));
        }
        Ok(())
    }

    async fn open(
        &self,
        mut taken: Taken,
        record: Record,
        is_new: bool,
    ) -> Result<Folder, ServerError> {
        let (config, liaison) = (self.config.clone(), self.liaison.clone());
        blocking(move || {
            if is_new {
                taken.begin_anew(&record)?;
            }
            Folder::open(&config, taken, record, liaison)
        })
        .await
    }

    async fn begin_anew(&self, taken: Taken, saves: u64, map: &Map) -> Result<Folder, ServerError> {
        self.liaison.forget_records();
        let identity = Identity { folder: baton_host::random_u64(), extent_size: map.extent_size };
        let record = identity.first_record(self.liaison.link.known().block_size);
        self.open(taken, Record { saves: saves + 1, ..record }, true).await
    }

    /// The server whose seats a new folder takes. `what` says why the folder is new.
    fn predecessor(&self, map: &Map, what: &'static str) -> Result<Option<ServerId>, NotAdmitted> {
        match (map.at_address(&self.address), &self.config.replaces) {
            (Some(here), _) if can_do_without(map, here, |_| true) => Ok(Some(here)),
            (Some(_), _) => Err(NotAdmitted::NoOtherCopies(what, self.address.clone())),
            (None, Some(named)) => map
                .to_dismiss_at(named)
                .map(Some)
                .ok_or_else(|| NotAdmitted::NobodyToReplace(named.clone())),
            (None, None) => Ok(None),
        }
    }

    async fn do_the_others_answer(&self, map: &Map, lost: ServerId) -> bool {
        let servers = Servers::new(None, &self.liaison.link, Purpose::Copying);
        let answers = async |other| {
            let answer =
                timeout(PATIENCE, servers.ask(other, Request::FetchBlocks(Vec::new()))).await;
            matches!(answer, Ok(Ok(_))).then_some(other)
        };
        let answered = join_all(map.sources_of(lost).into_iter().map(answers)).await;
        can_do_without(map, lost, |other| answered.contains(&Some(other)))
    }
}

/// Whether each of a server's teams has a majority of other holders that are `present`.
fn can_do_without(map: &Map, lost: ServerId, present: impl Fn(ServerId) -> bool) -> bool {
    let mut teams = map.teams.iter().filter(|team| team.holders().any(|it| it == lost));
    teams
        .all(|team| team.holders().filter(|&it| it != lost && present(it)).count() >= team.quorum())
}
