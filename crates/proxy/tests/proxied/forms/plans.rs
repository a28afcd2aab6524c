//! The forms that a payment takes only once the planner has seen a load on its own table.

use std::sync::Arc;
use std::time::Duration;

use baton_host::now;
use baton_simhost::random::below;
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Form, Place, Sending, compare, with_seeds};
use crate::raw::{Raw, extended};
use crate::stage::{Stage, millis, tell_once};
use crate::standing::synced;

/// Four of the planner's periods.
const LOAD_TIME: Duration = Duration::from_secs(1);

/// Runs the load that a place needs on each node. It leaves the accounts as they were.
pub async fn make_for(place: Place, sessions: &mut [Raw], table: &str) {
    let load: &[&str] = match place {
        Place::Posted => &["UPDATE # SET balance = balance + 0 WHERE id = ?"],
        Place::Territory => {
            &["UPDATE # SET balance = 100 WHERE id = ?", "UPDATE till SET n = 0 WHERE id = ?"]
        }
        _ => return,
    };
    let end = now() + LOAD_TIME;
    let work = async |session: &mut Raw| {
        while now() < end {
            let id = (1 + below(3)).to_string();
            let request = |sql: &&str| extended(&sql.replace('#', table).replace('?', &id));
            session.counts(&synced(&Vec::from_iter(load.iter().map(request)))).await.unwrap();
            millis(15).await;
        }
    };
    join_all(sessions.iter_mut().map(work)).await;
}

async fn compare_at(stage: &Stage, place: Place, is_published: bool) -> Vec<Form> {
    let schema = "CREATE TABLE till (id int PRIMARY KEY, n int); CREATE ROLE clerk SUPERUSER;
        INSERT INTO till SELECT generate_series(1, 3), 0";
    stage.direct().await.must(schema).await;
    // No host is tried among so many, which would take the place of any plan.
    let _idle = join_all((0..300).map(|_| stage.client())).await;
    let sendings = [Sending::Statements, Sending::Pipeline, Sending::Function, Sending::String];
    let plain = [(Sending::Statements, Place::OwnNode)];
    let ways = Vec::from_iter(plain.into_iter().chain(sendings.map(|it| (it, place))));
    let mut reached = compare(stage, &ways, is_published).await;
    reached.retain(|it| it.place == place);
    reached
}

/// Each of the `expected` forms, by its sending and whether its column is reservable, must come to its mechanism.
/// Every other seed publishes its tables.
fn compare_with_seeds(place: Place, expected: &[(Sending, bool)]) {
    let reached = &Arc::new(Mutex::new(Vec::new()));
    with_seeds(2, |seed| {
        let reached = reached.clone();
        tell_once(seed, None, async move |stage| {
            let forms = compare_at(stage, place, seed % 2 == 1).await;
            reached.lock().extend(forms.iter().map(|it| (it.sending, it.is_reservable)));
        });
    });
    for form in expected {
        assert!(reached.lock().contains(form), "{form:?} was never {place:?}");
    }
}

#[test]
fn a_payment_ends_the_same_if_it_is_posted_from_its_rows_line() {
    use Sending::*;
    let reservable = [Statements, Pipeline, Function, String].map(|it| (it, true));
    let in_a_tail = [Pipeline, String].map(|it| (it, false));
    compare_with_seeds(Place::Posted, &[&reservable[..], &in_a_tail].concat());
}

#[test]
fn a_payment_ends_the_same_across_the_borders_of_territories() {
    use Sending::*;
    let whole = [Pipeline, Function, String].map(|it| [(it, false), (it, true)]);
    compare_with_seeds(Place::Territory, whole.as_flattened());
}
