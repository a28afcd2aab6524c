//! The messages between the members' transaction layers: questions, answers and gossip.
//!
//! A question ends with its answer, or when a view fences the life that was asked.

use std::sync::Arc;
use std::time::Duration;

use baton_membership::Channel;
use baton_model::waits::Cause;
use baton_model::{HashMap, LifeId, Timestamp, View};
use baton_tree::Tree;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::commit::queue::Ticket;
use crate::commit::status::{Inquiry, Reports};
use crate::database::NodeState;
use crate::errands::cipher::Envelope;
use crate::errands::placement::{Plan, Samples};
use crate::errands::territories::{Survey, Territories};
use crate::errands::{Delivery, Dispatch};
use crate::locks::deadlock::{Edge, Party};
use crate::locks::line::Note;
use crate::locks::line::order::PlaceId;
use crate::locks::mode::Mode;
use crate::locks::tables::User;
use crate::posts::{Applied, Ending, Post, Remark};
use crate::sequences::ordered;
use crate::session::SessionId;
use crate::{Error, Result, Sequence, Xid};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// What has become of these transactions of yours?
    Status(Vec<Xid>, Inquiry),
    /// What is this party waiting for?
    WaitsFor(Party),
    Behind(Party),
    /// Which parties of this life are your sessions waiting for?
    Awaited(LifeId),
    /// Who holds back this waiter in this line of yours?
    Ahead(Xid, PlaceId),
    /// How long ago did a waiter in this line last get the lock, and how many are left?
    Line(Xid),
    /// Who uses this table in a way that conflicts with this mode?
    Users(u64, Mode),
    /// Answer when this use of a table has ended.
    Outwait(User),
    ForgetSequence(u64),
    Sequence(Sequence, ordered::Request),
    /// Like any answer, this one shows that the asker's view has been adopted (rule 6).
    HasView,
    /// Answer when you can commit no more errands of this dead life.
    FinishErrandsFrom(LifeId),
    /// Answer when you need none of this dead life's receipts.
    FinishErrandsTo(LifeId),
    /// Which of your places for receipts at this home have an errand under way?
    BusyPlaces(LifeId),
    /// How many bytes of notes have you committed after this time? From level 4.
    Unsealed(Timestamp),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Reports),
    WaitsFor(Option<Edge>),
    Behind(Option<SessionId>),
    Awaited(Vec<Party>),
    Ahead(Option<Party>),
    Line((Duration, usize)),
    Users(Vec<User>),
    Errand(Delivery),
    Post(Applied),
    Sequence(ordered::Reply),
    Places(Vec<u32>),
    Done,
    /// From level 3.
    PostWithRemark(Applied, Remark),
    /// From level 3, as is the next.
    Rows(Vec<bytes::Bytes>),
    Harvest(crate::feed::Harvest),
    /// From level 4.
    Bytes(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Question(u64, Question),
    Errand(u64, Dispatch),
    /// Cancels the errand with this number.
    Cancel(u64),
    Post(u64, Post),
    Ending(Ending),
    Line(Xid, PlaceId, Note),
    Answer(u64, Result<Answer>),
    Samples(Samples),
    Plan(Plan),
    Horizon {
        oldest: Timestamp,
        latest: Timestamp,
    },
    /// A transaction with notifications has ended here.
    Notified,
    /// An errand whose receipt is to be encrypted. From level 3.
    ErrandWithEnvelope(u64, Dispatch, Envelope),
    /// From level 3.
    EndingOfDeletes(Ending),
    /// Answer when you have lifted your blanket over this tree. From level 3.
    LiftBlanket(u64, Tree),
    /// A transaction with a note for the change feed has committed here. From level 3, as is the next.
    Noted,
    /// The change feed's head may have changed.
    Sealed,
    /// Answer with these rows, for a round of the change feed. From level 3.
    PastRows(u64, Vec<crate::feed::PastRow>),
    /// The same for your notes.
    Reap(u64, crate::feed::Reaping),
    /// From level 3, as is the next.
    Survey(Survey),
    Territories(Territories),
    /// A pipeline's post. From level 4.
    SeniorPost(u64, Post, baton_cache::Seniority),
    /// Answer with this many values, drawn as you would draw your own. From level 4.
    Draws(u64, Sequence, u64),
}

/// The questions that await their answers.
#[derive(Clone, Default)]
pub struct Asked(Arc<Mutex<HashMap<u64, (LifeId, Asker)>>>);

type Asker = oneshot::Sender<Result<Answer>>;

impl Asked {
    pub fn give_up_on_fenced(&self, view: &View) {
        self.0.lock().retain(|_, (life, _)| !view.fences(*life));
    }
}

/// A message that awaits its answer. It is forgotten if its sender loses interest.
pub struct Call {
    asked: Asked,
    to: LifeId,
    number: u64,
    answer: oneshot::Receiver<Result<Answer>>,
}

impl Drop for Call {
    fn drop(&mut self) {
        self.asked.0.lock().remove(&self.number);
    }
}

impl NodeState {
    pub fn tell(&self, to: LifeId, message: &Message) {
        self.life.send(to, Channel::Transactions, message);
    }

    /// Asks any life, this one included. `None` if it has been fenced.
    pub async fn ask(&self, to: LifeId, question: Question) -> Result<Option<Answer>> {
        if to == self.id {
            return self.answer(to, question).await.map(Some);
        }
        let number = self.unique_number();
        self.counters.questions.add_one();
        self.call(to, number, &Message::Question(number, question)).await
    }

    /// Asks every member, this one included, and waits until each has answered or been fenced.
    pub async fn ask_all(&self, question: Question) -> Result<()> {
        try_join_all(self.life.view().lives().map(|life| self.ask(life, question.clone())))
            .await
            .map(drop)
    }

    /// Sends another life a message that it answers under `number`.
    pub async fn call(&self, to: LifeId, number: u64, message: &Message) -> Result<Option<Answer>> {
        self.finish_call(self.start_call(to, number, message)).await
    }

    pub fn start_call(&self, to: LifeId, number: u64, message: &Message) -> Call {
        let (sender, answer) = oneshot::channel();
        self.asked.0.lock().insert(number, (to, sender));
        // Checked only now, so that a view that comes later finds the question listed.
        match self.life.view().fences(to) {
            true => drop(self.asked.0.lock().remove(&number)),
            false => self.tell(to, message),
        }
        Call { asked: self.asked.clone(), to, number, answer }
    }

    /// `None` if the life that was called has been fenced.
    pub async fn finish_call(&self, mut call: Call) -> Result<Option<Answer>> {
        match Cause::Question.during(&mut call.answer).await {
            // It has given itself up, and a view will say so.
            Ok(Err(Error::Evicted)) => {
                self.life.wait_for_view(|view| view.fences(call.to)).await?;
                Ok(None)
            }
            answer => answer.ok().transpose(),
        }
    }

    async fn answer(&self, from: LifeId, question: Question) -> Result<Answer> {
        Ok(match question {
            Question::Status(xids, inquiry) => Answer::Status(self.reports(&xids, inquiry).await?),
            Question::Behind(party) => Answer::Behind(self.session_behind(party)),
            Question::Awaited(life) => Answer::Awaited(self.awaited_at(life)),
            Question::Ahead(line, place) => Answer::Ahead(self.ahead_in_line(line, place)),
            Question::Line(line) => Answer::Line(self.progress_of_line(line)),
            Question::WaitsFor(party) => Answer::WaitsFor(self.edge_from(party)),
            Question::Users(table, mode) => Answer::Users(self.users(table, mode)),
            Question::Outwait(user) => {
                self.outwait(user).await;
                Answer::Done
            }
            Question::ForgetSequence(id) => {
                self.sequences.forget(id);
                Answer::Done
            }
            Question::Sequence(sequence, request) => {
                self.until_open().await;
                Answer::Sequence(Box::pin(self.serve_sequence(from, &sequence, request)).await?)
            }
            Question::HasView => Answer::Done,
            Question::FinishErrandsFrom(origin) => {
                self.finish_errands_from(origin).await;
                Answer::Done
            }
            Question::Unsealed(after) => Answer::Bytes(self.feed.backlog.lock().after(after).bytes),
            Question::BusyPlaces(home) => Answer::Places(self.busy_places(home)),
            Question::FinishErrandsTo(home) => {
                self.finish_errands_to(home).await;
                Answer::Done
            }
        })
    }

    pub fn receive(self: &Arc<Self>, from: LifeId, bytes: &[u8]) {
        match baton_wire::decode(bytes) {
            Ok(Message::Question(id, question)) => {
                let node = self.clone();
                self.life.spawn(async move {
                    node.tell(from, &Message::Answer(id, node.answer(from, question).await));
                });
            }
            Ok(Message::Post(id, post)) => self.receive_post(from, id, post, None),
            Ok(Message::SeniorPost(id, post, age)) => self.receive_post(from, id, post, Some(age)),
            Ok(Message::Draws(id, sequence, count)) => {
                let node = self.clone();
                self.life.spawn(async move {
                    let answer = node.draw_for_another(&sequence, count).await;
                    node.tell(from, &Message::Answer(id, answer.map(Answer::Sequence)));
                });
            }
            Ok(Message::LiftBlanket(id, tree)) => {
                let node = self.clone();
                self.life.spawn(async move {
                    let answer = node.lift_blanket(tree).await.map(|()| Answer::Done);
                    node.tell(from, &Message::Answer(id, answer));
                });
            }
            Ok(Message::PastRows(id, wanted)) => {
                let node = self.clone();
                self.life.spawn(async move {
                    let answer = node.read_past_rows(wanted).await.map(Answer::Rows);
                    node.tell(from, &Message::Answer(id, answer));
                });
            }
            Ok(Message::Reap(id, reaping)) => {
                let node = self.clone();
                self.life.spawn(async move {
                    let answer = node.reap(reaping).await.map(Answer::Harvest);
                    node.tell(from, &Message::Answer(id, answer));
                });
            }
            Ok(Message::Ending(ending)) => self.clean_up_posts(ending),
            Ok(Message::EndingOfDeletes(ending)) => self.clean_up_deletes(ending),
            Ok(Message::Line(line, place, note)) => self.receive_note(line, place, note),
            Ok(Message::Errand(id, dispatch)) => self.receive_errand(from, id, dispatch, None),
            Ok(Message::ErrandWithEnvelope(id, dispatch, envelope)) => {
                self.receive_errand(from, id, dispatch, Some(envelope))
            }
            // The quorum numbers its questions by tickets, which are lower than any other number.
            Ok(Message::Answer(id, _)) if Xid(id).life() == LifeId(0) => {
                self.pipeline.tell(|queue| queue.quorum.hear(from, Ticket(id)));
            }
            Ok(Message::Answer(id, answer)) => {
                if let Some((_, asker)) = self.asked.0.lock().remove(&id) {
                    drop(asker.send(answer));
                }
            }
            Ok(Message::Notified) => self.notifications.feed.wake(),
            Ok(Message::Noted) => self.feed.ask_for_round(),
            Ok(Message::Sealed) => self.feed.look_again(),
            Ok(Message::Cancel(number)) => self.cancel_errand(number),
            Ok(Message::Samples(samples)) => self.errands.routing.receive(from, samples),
            Ok(Message::Plan(plan)) => self.errands.routing.adopt(plan),
            Ok(Message::Survey(survey)) => self.errands.routing.receive_survey(survey),
            Ok(Message::Territories(it)) => self.errands.routing.adopt_territories(it),
            Ok(Message::Horizon { oldest, latest }) => {
                self.horizon.hear(from, oldest);
                self.pipeline.hear_of(latest);
            }
            Err(error) => self.life.end(format_args!("life {from} sent a bad message: {error}")),
        }
    }
}
