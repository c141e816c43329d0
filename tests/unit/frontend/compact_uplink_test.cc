// A frontend's end of CompactForwards and CompactAnswers.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

class CompactUplink : public Rig {
 protected:
  CompactUplink() { want_compact(true); }

  void want_compact(bool wanted) {
    reply->padding = wire::encode(nopaxos::ReplyExtension{}) +
                     wire::encode(nopaxos::SecondReplyExtension{}) +
                     wire::encode(nopaxos::ThirdReplyExtension{wanted});
    run_for(0s);
  }
  void answer_ticket(std::optional<nopaxos::Ticket> ticket) {
    ASSERT_TRUE(ticket);
    Bytes outputs;
    nopaxos::TicketedOutputs().put(outputs, {{1}, ticket, {.body = "ok"}});
    from_sequencer(nopaxos::CompactAnswers{{.outputs = outputs}, incarnation});
  }
};

TEST_F(CompactUplink, EachTicketStandsForItsOwnCall) {
  call(ada, 100);
  urge(bob, 100);
  std::vector calls = forwarded();
  ASSERT_EQ(calls.size(), 200);
  std::ranges::rotate(calls, calls.begin() + 70);
  for (const Forwarded& call : calls) {
    const bool is_adas = call.connection == ada.caller.connection;
    EXPECT_EQ(call.body.size(), (is_adas ? kRead : kRenewal).size());
    EXPECT_EQ(call.priority, is_adas ? Priority::kOrdinary : Priority::kUrgent);
    answer_ticket(call.ticket);
    EXPECT_THAT(heard(is_adas ? ada : bob),
                ElementsAre(fmt::format("slot 1, answer {}", call.call.value)));
  }
}

TEST_F(CompactUplink, ATicketThatIsSpentOrAnothersAnswersNoCall) {
  call(ada);
  const Forwarded spent = forwarded().at(0);
  answer_ticket(spent.ticket);
  call(bob);
  const Forwarded open = forwarded().at(0);

  answer_ticket(spent.ticket);
  answer_ticket({{Priority::kOrdinary, open.ticket->number + 1}});
  answer_ticket({{Priority::kUrgent, open.ticket->number}});
  ++incarnation.value;
  answer_ticket(open.ticket);
  EXPECT_THAT(heard(bob), IsEmpty());
  --incarnation.value;
  answer_ticket(open.ticket);
  EXPECT_THAT(heard(bob), ElementsAre("slot 1, answer 1"));
}

TEST_F(CompactUplink, AnAnswerThatWasOvertakenStillCounts) {
  call(ada);
  const Forwarded first = forwarded().at(0);
  finish_all();
  EXPECT_THAT(forwarded_ids(), ElementsAre(1));
  answer_ticket(first.ticket);
  EXPECT_THAT(heard(ada), ElementsAre("slot 1, answer 1"));
}

TEST_F(CompactUplink, TicketsStayRightWhileOldOnesAreForgotten) {
  for (std::uint64_t id = 1; id <= 3000; ++id) {
    call(ada);
    answer_ticket(forwarded().at(0).ticket);
    ASSERT_THAT(heard(ada), ElementsAre(fmt::format("slot 1, answer {}", id)));
  }
}

TEST_F(CompactUplink, ForwardsArePlainWhileTheSequencerDoesNotAskForOthers) {
  want_compact(false);
  call(ada, 3);
  EXPECT_FALSE(forwarded().at(0).ticket);
  want_compact(true);
  call(bob);
  answer_ticket(forwarded().at(0).ticket);
  EXPECT_THAT(heard(ada), IsEmpty());
  EXPECT_THAT(heard(bob), ElementsAre("slot 1, answer 1"));
}

}  // namespace
}  // namespace tidelock::frontend
