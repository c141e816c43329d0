// The cast of the scripted logs, and what can happen to a gang.
#pragma once

#include "golden/samples.h"
#include "golden/transcript.h"
#include "leases/admission/gang_names.h"
#include "leases/streams/streams.h"

namespace tidelock::leases {

inline constexpr Secret kStorySecret{7}, kHeirsSecret{8};

// An operator, and two clients of one principal. Each has a host of its own.
class Story : public Transcript {
 public:
  explicit Story(Machine mode, const Limits& limits = with_short_history(),
                 nopaxos::ClusterVersion first_version = GOLDEN_VERSION)
      : Transcript(limits, mode, first_version) {
    between_requests = 0s;  // So a slot does only two steps of the gangs' work.
  }

  static Limits with_short_history() {
    Limits limits = golden::kLimits;
    limits.max_changes = 300;
    limits.client_idle = 1h;
    return limits;
  }

  // The handle of the lease or waiter that the operation wins, or one with no token.
  Handle win(Client& client, const Operation& operation) {
    Result result = write(client, operation);
    if (const auto* recorded = std::get_if<Recorded>(&result)) {
      result = wire::decode<Result>(recorded->result).value();
    }
    const auto token_in = [](const auto& won) {
      if constexpr (requires { won.token; }) return won.token;
      if constexpr (requires { won.waiter; }) return won.waiter;
      if constexpr (requires { won.ticket; }) return won.ticket;
      return Token{};
    };
    return {std::visit(token_in, result), kStorySecret};
  }
  Handle acquire(Client& client, const Bytes& name, Millis ttl, std::uint16_t limit = kExclusive) {
    return win(client, Acquire{name, kStorySecret, {ttl, limit}, 20s});
  }

  // Reads all that there is to know of the name, and the changes and actions since the last look.
  void look(const Bytes& name) {
    std::vector<Call> calls;
    for (const Request& read : std::initializer_list<Request>{
             ListActions{last_action_}, Get{name}, Inspect{{name}}, ReadGang{name},
             Watch{"", seen_}, ReadRange{Subject::kChanges, "", position_of(seen_)},
             ReadRange{Subject::kHolders, name}, ReadRange{Subject::kNames, name}}) {
      calls.push_back({admin.caller, wire::encode(read)});
    }
    const auto page = std::get<Actions>(slot(0s, calls).at(0));
    seen_ = page.revision;
    if (!page.actions.empty()) last_action_ = page.actions.back().number;
  }

  Client connect_from(nopaxos::Credential key, char host) {
    Client client{.caller = {{std::uint64_t(host), 3}, key}};
    client.id = std::get<Registered>(ask(client, RegisterFrom{{1}, {}, Bytes(4, host)})).client;
    return client;
  }

  Client admin = connect_from(kOperator, 'o');
  Client owner = connect_from(kDefaultKey, 'a');
  Client rival = connect_from(kDefaultKey, 'b');

 private:
  Revision seen_;
  std::uint64_t last_action_ = 0;
};

// One caller's gang, whose members are numbered from `first`.
struct StoryGang {
  StoryGang(Story& story, Transcript::Client& client, Bytes job, int first, int size,
            const Bytes& stem = "m/")
      : story(story),
        client(client),
        job(std::move(job)),
        lease(story.acquire(client, this->job, 4s)) {
    std::vector<Bytes> names;
    for (int i = first; i < first + size; ++i) names.push_back(fmt::format("{}{:04}", stem, i));
    last = names.back();
    EXPECT_FALSE(plan_gang(names, plan));
  }

  [[nodiscard]] GangStep step(const decltype(GangStep::step)& step) const {
    return {lease, plan.digest, step};
  }
  void begin(Millis wait) { story.write(client, step(GangStep::Begin{plan.size, wait})); }
  void fill() {
    for (const GangStep::Add& part : plan.parts) story.write(client, step(part));
  }
  // Confirms until the gang is past `stage`, or is refused, or has had its share of slots.
  void confirm_beyond(GangStage stage) {
    for (std::uint32_t i = 0; i <= plan.size; ++i) {
      const Result result = story.write(client, step(GangStep::Confirm{}));
      const auto* state = std::get_if<GangState>(&result);
      if (state == nullptr || state->stage > stage) return;
    }
  }

  Story& story;
  Transcript::Client& client;
  Bytes job;
  Handle lease;
  Bytes last;
  GangPlan plan;
};

inline void bring_to(GangStage stage, Story& story, StoryGang& gang) {
  using enum GangStage;
  if (stage == kWaiting) story.acquire(story.rival, "m/0001", 1s);
  gang.begin(2s);
  if (stage >= kJoining) gang.fill();
  if (stage >= kWaiting) gang.confirm_beyond(kJoining);
  if (stage >= kHeld) gang.confirm_beyond(kGranting);
  if (stage == kEnding) story.write(story.owner, Release{gang.lease});
}

using GangEvent = std::pair<std::string_view, std::function<void(Story&, StoryGang&)>>;

inline void adopt_gang(Story& story, Transcript::Client& heir, StoryGang& gang, Secret secret) {
  gang.lease = {story.win(heir, Adopt{gang.lease, secret}).token, secret};
}

inline std::vector<GangEvent> events_from_holders() {
  return {{"silence", [](Story& story, StoryGang&) { story.ticks(31, 100ms); }},
          {"the wait ends", [](Story& story, StoryGang&) { story.ticks(20, 100ms); }},
          {"the lease expires", [](Story& story, StoryGang&) { story.ticks(40, 100ms); }},
          {"a release by another host",
           [](Story& story, StoryGang& gang) { story.write(story.rival, Release{gang.lease}); }},
          {"another call cancels",
           [](Story& story, StoryGang& gang) {
             story.write(story.rival, gang.step(GangStep::Cancel{}));
           }},
          {"a retry with no wait", [](Story&, StoryGang& gang) { gang.begin(0s); }},
          {"a retry with a longer wait",
           [](Story& story, StoryGang& gang) {
             gang.begin(20s);
             story.acquire(story.admin, "m/0002", 3s);
             story.ticks(21, 100ms);
           }},
          {"a hand-off",
           [](Story& story, StoryGang& gang) {
             story.write(story.owner, HandOff{gang.lease});
             story.write(story.owner, gang.step(GangStep::Cancel{}));
           }},
          {"two adoptions after hand-offs",
           [](Story& story, StoryGang& gang) {
             story.write(story.owner, HandOff{gang.lease});
             adopt_gang(story, story.admin, gang, kHeirsSecret);
             story.ticks(5, 0s);
             story.write(story.admin, HandOff{gang.lease});
             adopt_gang(story, story.rival, gang, kStorySecret);
           }},
          {"an adoption from a live holder",
           [](Story& story, StoryGang& gang) {
             for (int tries = 0; tries < 3; ++tries) {
               story.ticks(tries > 0 ? 20 : 0, 100ms);
               adopt_gang(story, story.rival, gang, kHeirsSecret);
             }
           }},
          {"a transfer to another principal", [](Story& story, StoryGang& gang) {
             const Handle ticket = story.win(story.owner, Transfer{gang.lease, kStorySecret});
             story.look(gang.last);
             gang.lease = story.win(story.admin, Redeem{ticket, kStorySecret, 2s});
           }}};
}

inline std::vector<GangEvent> events_from_others() {
  const auto on_both_ends = [](auto operation) {
    return [=](Story& story, StoryGang& gang) {
      for (const Bytes& name : {gang.last, Bytes("m/0000")})
        story.write(story.admin, operation(name));
    };
  };
  return {
      {"the lease is revoked",
       [](Story& story, StoryGang& gang) { story.write(story.admin, Revoke{gang.job}); }},
      {"members are revoked", on_both_ends([](const Bytes& name) { return Revoke{name}; })},
      {"lines are cleared", on_both_ends([](const Bytes& name) { return ClearWaitQueue{name}; })},
      {"members are cordoned", on_both_ends([](const Bytes& name) { return Cordon{name}; })},
      {"members are preempted", on_both_ends([](const Bytes& name) {
         return Preempt{{name, kStorySecret, {1s}, 5s}};
       })},
      {"later waiters", on_both_ends([](const Bytes& name) {
         return Acquire{name, kStorySecret, {1s}, 5s};
       })},
      {"later callers that do not wait", on_both_ends([](const Bytes& name) {
         return Acquire{name, kStorySecret, {1s}};
       })},
      {"later gangs of another principal", [](Story& story, StoryGang&) {
         for (const auto& [first, wait] : {std::pair(0, 0s), {1, 5s}, {900, 0s}}) {
           StoryGang later(story, story.admin, fmt::format("later/{}", first), first, 2);
           later.begin(wait);
           later.fill();
           later.confirm_beyond(GangStage::kEnding);
         }
       }}};
}

inline Relay keyed(std::uint64_t key, const LeaseOperation& operation, std::uint64_t salt = 1) {
  return {operation,
          IdempotencyKey{{{key}, {1}}, {1'000'000'000 + key * key}, {key}, {salt}},
          {},
          "user"};
}

}  // namespace tidelock::leases
