// A mirror's copy, against the lease machine's own list of holders, under every operation.
#include "client/holder_copy.h"

#include <fmt/core.h>

#include <deque>

#include "leases/admission/gang_names.h"
#include "unit/leases/random_operations.h"

namespace tidelock::leases {
namespace {

class MirroredService {
 public:
  explicit MirroredService(std::uint64_t seed) : draw_(seed, 8) {
    service_.machine.configure(first_config(support::with_long_leases(kNewClusterLimits)));
    for (int i = 0; i < 6; ++i)
      users_.emplace_back(service_, i < 4 ? kOperator : credential_of(1, 0));
  }

  void act() {
    service_.pass(Millis(draw_.below(12)));
    service_.machine.note_date(WallTime(nopaxos::kDateOrigin) + 1h +
                               std::chrono::floor<Millis>(service_.clock));
    User& user = users_[draw_.below(users_.size())];
    const std::uint64_t revision = service_.machine.census().revision;
    const Handle handle{draw_.token_near(revision), draw_.below(4) == 0 ? kOther : kUsual};
    const Bytes value(draw_.below(300), 'v');
    const std::vector<Operation> rare{
        HandOff{handle},
        Adopt{handle, handle.secret == kUsual ? kOther : kUsual},
        SetValue{handle, value},
        Uncordon{draw_.name()},
        Cordon{draw_.name(), Bytes(draw_.below(3), 'r')},
        Preempt{{draw_.name(), kUsual, {300ms, kExclusive, value}, 1s}}};
    const std::uint64_t kind = draw_.below(100);
    if (kind < 8) return ask_for_gang(user);
    user.write(kind < 10 ? rare[kind - 4] : kind < 50 ? rare[kind % 4] : draw_.next(revision));
  }

  Piece read(Subject subject, const Bytes& after) {
    return as<Piece>(service_.send(ReadRange{subject, "", after}));
  }

  Bytes holders() {
    std::vector<Bytes> pieces;
    const Bytes query = wire::encode<Query>(ReadRange{Subject::kHolders});
    service_.machine.fetch({users_[0].caller, {{}, nopaxos::kMaxPieces, {}, query}}, pieces);
    Bytes records;
    for (const Bytes& piece : pieces) records += decode_piece(piece).value().records;
    return records;
  }

 private:
  static constexpr Secret kUsual = RandomOperations::kSecret;
  static constexpr Secret kOther{43};

  void ask_for_gang(User& user) {
    const Result lease = user.write(Acquire{"job/" + draw_.name(), kUsual, {500ms}});
    GangPlan plan;
    if (!is<Granted>(lease) || plan_gang(std::vector{draw_.name(), "a/" + draw_.name()}, plan))
      return;
    const GangStep confirm{{as<Granted>(lease).token, kUsual}, plan.digest, GangStep::Confirm{}};
    user.write(GangStep{confirm.lease, plan.digest, GangStep::Begin{plan.size, 1s}});
    user.write(GangStep{confirm.lease, plan.digest, plan.parts.at(0)});
    for (int i = 0; i < 3; ++i) user.write(confirm);
  }

  RandomOperations draw_;
  Service service_;
  std::deque<User> users_;
};

std::string describe_holders(ByteView records) {
  std::string text;
  for_each_record(records, [&](ByteView record) {
    const HolderRecord holder = decode_holder(record).value();
    const Actor by = decode_actor(holder.who);
    text += fmt::format("{} {} limit={} ticket={} revoked={} value={} by={} at={} gang={}\n",
                        holder.name, holder.token.value, holder.limit, holder.in_transfer,
                        holder.revoked, holder.value.size(), by.principal,
                        by.time.time_since_epoch() / 1s, by.in_gang);
  });
  return text;
}

TEST(HolderCopy, IsExactAfterEveryOperationThoughItLoadedMeanwhile) {
  std::size_t with_gangs = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    MirroredService service(seed);
    for (int load = 0; load < 20; ++load) {
      client::HolderCopy copy;
      Piece changes = service.read(Subject::kChanges, "");
      for (Piece piece; piece.through != kAfterAllNames; copy.append(piece.records)) {
        for (int i = 0; i < 5; ++i) service.act();
        piece = service.read(Subject::kHolders, piece.through);
      }
      for (int step = 0; step < 50; ++step, service.act()) {
        do {
          changes = service.read(Subject::kChanges, changes.through);
          for_each_record(changes.records,
                          [&](ByteView record) { copy.apply(decode_change(record).value()); });
        } while (changes.more);
        std::string copied;
        for (const auto& block : copy.blocks_under("")) copied += describe_holders(*block);
        ASSERT_EQ(copied, describe_holders(service.holders()))
            << "seed " << seed << ", step " << step;
        with_gangs += copied.find("gang=true") != std::string::npos ? 1 : 0;
      }
    }
  }
  EXPECT_GT(with_gangs, 100);
}

}  // namespace
}  // namespace tidelock::leases
