//! The machine against a model of its nodes, with messages cut at random and nodes lost at random.

use baton_continuity::{Gap, KIND, Seat};
use baton_model::LifeId;
use proptest::prelude::*;

use super::buffer::header;
use super::*;

const NOW: Instant = Instant::from_nanos(0);

#[derive(Clone, Debug)]
enum Step {
    ClientSends(usize),
    NodeReads(usize),
    NodeAnswers,
    ProxyReads(usize),
    NodeIsLost,
}

/// A node answers each request with a reply that holds the request's number.
struct World {
    session: Session,
    requests: Vec<u8>,
    /// Where each request ends.
    ends: Vec<usize>,
    sent: usize,
    node: Node,
    lost: Node,
    promises: u64,
    seen_echo: Option<u64>,
    client_has: Vec<u8>,
}

#[derive(Default)]
struct Node {
    input: Vec<u8>,
    output: Vec<u8>,
    read: usize,
    answered: usize,
    unkept: usize,
    /// Where the requests begin that it may take to be kept.
    kept: Vec<usize>,
}

fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    baton_pgwire::encode::plain(&mut bytes, kind, body);
    bytes
}

fn reply(number: usize) -> Vec<u8> {
    message(b'D', &number.to_be_bytes())
}

impl World {
    fn take(&mut self, step: &Step) {
        match *step {
            Step::ClientSends(most) if self.session.wants_requests() => {
                let end = self.requests.len().min(self.sent + most);
                self.session.receive_requests(&self.requests[self.sent..end], NOW);
                self.sent = end;
            }
            Step::ClientSends(_) => {}
            Step::NodeReads(most) => {
                let count = most.min(self.session.for_node().len());
                self.node.input.extend(&self.session.for_node()[..count]);
                self.session.sent_to_node(count);
                while let Some((_, size)) =
                    header(&self.node.input).filter(|it| it.1 <= self.node.input.len())
                {
                    let message: Vec<_> = self.node.input.drain(..size).collect();
                    self.check(&message);
                }
            }
            Step::NodeAnswers => self.answer(),
            Step::ProxyReads(most) => {
                let count = most.min(self.node.output.len());
                self.session.receive_replies(self.node.output.drain(..count).as_slice());
                while let Some(event) = self.session.next_event(NOW) {
                    assert!(matches!(event, Event::Seated(..)), "{event:?}");
                    self.session.settle_loss(|_| true);
                }
                self.client_has.extend(self.session.for_client());
                self.session.sent_to_client(self.session.for_client().len());
            }
            Step::NodeIsLost => {
                self.session.lose_node().unwrap();
                if self.session.last_suspect().is_some() {
                    self.session.give_up();
                }
                self.session.resume(b"proof", NOW);
                self.lost = std::mem::take(&mut self.node);
                self.take(&Step::NodeReads(100));
            }
        }
    }

    fn check(&mut self, message: &[u8]) {
        let at = self.node.read;
        if message[0] != KIND {
            self.node.read += message.len();
            self.node.kept.extend((message[0] != b'd' && at >= self.node.unkept).then_some(at));
            return assert!(self.requests[at..].starts_with(message));
        }
        match baton_continuity::decode(&message[HEADER..]).unwrap() {
            FromProxy::Echo(id) | FromProxy::Recall(id) => self.seen_echo = Some(id),
            FromProxy::Claim(_) => {}
            FromProxy::Unkept(end) => self.node.unkept = end as usize,
            FromProxy::Resume(Resume { answered, echoed, .. }) => {
                assert!(echoed >= self.seen_echo);
                (self.node.read, self.node.answered) = (answered as usize, answered as usize);
            }
            FromProxy::Gap(Gap { kind, bytes, .. }) => {
                self.node.read += bytes as usize;
                let is_gone = |start| (at..self.node.read).contains(start);
                assert!(!self.lost.kept.iter().any(is_gone), "the last node was not warned");
                assert!(
                    self.requests[at] == kind
                        && kind != b'S'
                        && self.ends.contains(&self.node.read)
                );
                for &start in self.ends.iter().filter(|&&end| at < end && end < self.node.read) {
                    let next = self.requests[start];
                    assert!(
                        kind != b'Q' && !b"QS".contains(&next) && (kind != b'd' || next == b'd')
                    );
                }
            }
        }
    }

    fn answer(&mut self) {
        let Node { output, read, answered, .. } = &mut self.node;
        let due =
            (0..self.ends.len()).filter(|&n| *answered < self.ends[n] && self.ends[n] <= *read);
        output.extend(due.flat_map(reply));
        (*answered, self.promises) = (*read, self.promises + 1);
        let note = Note {
            answered: *read as u64,
            is_busy: false,
            is_tied: false,
            promise: self.promises,
            mobility: Mobility::Free,
            mark: Blob(b""),
            changes: Vec::new(),
            seat: Some(Seat { life: LifeId(1), pid: 1, secret: 1, ticket: Blob(b"") }),
        };
        encode(&FromNode::Note(note), output);
    }
}

fn request() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![4 => 0..40_usize, 1 => 10_000..100_000_usize];
    (proptest::sample::select(&b"QPBdS"[..]), length, any::<u8>()).prop_map(
        |(kind, length, byte)| message(kind, &vec![byte; if kind == b'S' { 0 } else { length }]),
    )
}

fn step() -> impl Strategy<Value = Step> {
    let count = || prop_oneof![1..20_usize, 1..70_000_usize];
    prop_oneof![
        4 => count().prop_map(Step::ClientSends),
        3 => count().prop_map(Step::NodeReads),
        2 => Just(Step::NodeAnswers),
        3 => count().prop_map(Step::ProxyReads),
        1 => Just(Step::NodeIsLost),
    ]
}

proptest! {
    #[test]
    fn each_request_gets_one_reply_in_order(
        requests in proptest::collection::vec(request(), 1..20),
        steps in proptest::collection::vec(step(), 0..80),
        memory in 0..200_000_usize,
    ) {
        let budget = Budget::new(memory);
        let mut world = World {
            session: Session::new(&budget, NOW),
            ends: (1..=requests.len()).map(|n| requests[..n].iter().map(Vec::len).sum()).collect(),
            requests: requests.concat(),
            sent: 0,
            node: Node::default(),
            lost: Node::default(),
            promises: 0,
            seen_echo: None,
            client_has: Vec::new(),
        };
        let most = 1 << 20;
        let calm = [Step::ClientSends(most), Step::NodeReads(most), Step::NodeAnswers, Step::ProxyReads(most)];
        for step in steps.iter().chain(calm.iter().cycle().take(20)) {
            world.take(step);
            prop_assert!(budget.used() <= memory);
        }
        prop_assert_eq!(world.client_has, (0..requests.len()).flat_map(reply).collect::<Vec<_>>());
        prop_assert!(world.session.is_at_rest() && budget.used() == 0);
    }
}
