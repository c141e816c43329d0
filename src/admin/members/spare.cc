#include "admin/members/spare.h"

#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "admin/members/member_change.h"
#include "admin/members/spare_policy.h"
#include "admin/moves.h"
#include "admin/status/idle_spares.h"
#include "admin/status/zones.h"
#include "config/members.h"
#include "net/clock.h"
#include "seal/key_file.h"
#include "server/home.h"
#include "server/process/departure.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

constexpr Duration kSpareLooksEvery = 250ms;
constexpr std::string_view kReplacesFile = "replaces-";
constexpr std::string_view kJoinedFile = "joined";

struct JoinedFile {
  std::uint64_t checksum = 0;
  Bytes members;
};

// No configuration file says which replica a spare has become, and after a restart of the whole
// cluster no server that it can ask may know. So it keeps the members beside its data.
void remember_members(const config::Replica& spare, const nopaxos::MemberList& members) {
  seal::write_key_file(spare.data / kJoinedFile, encode_joined(members), [] { return true; });
}

// Release 0.3.0 logs no replacement_mark(), and knows whom it replaces only by this empty file. Its
// cluster may have been lifted in the middle of a replacement.
config::Path note_for(const config::Replica& spare, std::uint8_t replaced,
                      const nopaxos::MemberList& members) {
  return spare.data /
         fmt::format("{}{}-{}", kReplacesFile, replaced, members.replicas[replaced].id.value);
}

void delete_notes(const config::Replica& spare) {
  for (const auto& entry : std::filesystem::directory_iterator(spare.data)) {
    if (entry.path().filename().string().starts_with(kReplacesFile)) std::filesystem::remove(entry);
  }
}

std::optional<std::uint8_t> left_to_remove(const config::Replica& spare, std::uint8_t place,
                                           nopaxos::MemberList members) {
  Bytes& mark = members.replicas[place].client_address;
  for (std::uint8_t index = 0; mark.empty() && index < nopaxos::kMaxReplicas; ++index) {
    if (exists(note_for(spare, index, members))) mark = nopaxos::replacement_mark(index);
  }
  return replaced_by(place, members);
}

const config::Spare& spare_in(const config::Config& config, std::size_t index,
                              const config::Path& file) {
  if (index < config.spares.size() && !config.spares[index].vacant()) return config.spares[index];
  throw Error("there is no spare {} among the [[spares]] of {}", index, file.string());
}

// Follows the cluster's members, and the file, which may get new addresses and zones at any time.
// Use it from one thread at a time.
class SpareLookout {
 public:
  SpareLookout(config::Path file, std::size_t index)
      : file_(std::move(file)),
        index_(index),
        members_(remembered_members(spare_in(config::load(file_), index, file_).machine)) {
    refresh();
  }

  [[nodiscard]] const config::Config& config() const { return line_->config; }
  [[nodiscard]] const config::Spare& spare() const { return config().spares[index_]; }
  [[nodiscard]] const nopaxos::MemberList& members() const { return members_; }
  [[nodiscard]] const std::vector<config::Move>& moves() const { return moves_; }
  [[nodiscard]] std::optional<Member> own_place() const {
    return replica_at(spare().machine.address, config());
  }

  // An outdated file may list this address as a replica that is long gone.
  [[nodiscard]] bool has_place_by(const ClusterStatus& status) const {
    bool one_has_a_log = false;
    for (const std::optional<ReplicaReport>& report : status.replicas) {
      if (!report) continue;
      if (report->peers.members > config().members_version) return false;
      // A disk that counts as lost may still have the log from which `accept-loss` goes on.
      one_has_a_log = one_has_a_log || report->status.end != nopaxos::Slot{} ||
                      report->status.hard_state.trust != nopaxos::Trust::kLost;
    }
    const std::optional own = own_place();
    return one_has_a_log && own && status.group().has(own->index);
  }

  // Whether the replica whose data it holds has left the group since.
  [[nodiscard]] bool was_removed() const {
    const nopaxos::MemberList joined = remembered_members(spare().machine);
    const auto* own = std::ranges::find(joined.replicas, spare().machine.address.text(),
                                        &nopaxos::MemberEntry::address);
    if (own == joined.replicas.end() || members_.version() < joined.version()) return false;
    return members_.replicas[own - joined.replicas.begin()].id != own->id;
  }

  // For a spare with data and no place: the member whose disk it holds.
  [[nodiscard]] std::optional<std::uint8_t> place_of_its_disk() const {
    const std::optional place = index_on_disk(spare().machine.data);
    if (!place || !exists(replica_member(*place), config())) return std::nullopt;
    const nopaxos::MemberId id = config().replicas[*place].id;
    const bool is_ours =
        id != nopaxos::MemberId{} && id == remembered_members(spare().machine).replicas[*place].id;
    return is_ours ? place : std::nullopt;
  }

  // Whether the log has moved that replica away from the address at which this disk ran it.
  [[nodiscard]] bool has_successor(std::uint8_t place) const {
    return members_.replicas[place].address !=
           remembered_members(spare().machine).replicas[place].address;
  }

  // Whether the file gives this replica its address, by its own entry or by a spare's.
  [[nodiscard]] bool file_lists(std::uint8_t place) const {
    const config::Replica& replica = config().replicas[place];
    return replica.id <= config::load(file_).members_version ||
           std::ranges::any_of(config().spares, [&](const config::Spare& other) {
             return other.machine.address == replica.address;
           });
  }

  // Logs the spare's address for that replica, as `replace` does. Nobody else could: to the other
  // servers, a new address in a spare's entry looks like a new spare.
  void move_here(std::uint8_t place) const {
    config::Config moved = config();
    const nopaxos::MemberId id = moved.replicas[place].id;
    moved.replicas[place] = spare().machine;
    moved.replicas[place].id = id;
    MemberChange change(moved);
    if (change.result().members_version != moved.members_version) return;
    change.move_replica(place);
    log::warn("took over its replica at a new address", {{"replica", place}});
  }

  [[nodiscard]] std::string advice_on_data() const {
    const config::Replica& machine = spare().machine;
    const std::optional place = place_of_its_disk();
    if (!place) {
      return fmt::format("it is not a member, and {} holds data; move that aside",
                         machine.data.string());
    }
    if (has_successor(*place)) {
      return fmt::format(
          "replica {} has moved to {}. Once it votes there, move {} aside to use this machine as a "
          "spare again",
          *place, members_.replicas[*place].address, machine.data.string());
    }
    return fmt::format(
        "it is not a member at {0}, and {1} holds data of replica {2}. If its address has changed, "
        "KEEP THAT: run "
        "`tidelock members --save`, correct the address of replica {2} in that file, and copy it "
        "to every "
        "server{3}",
        machine.address.text(), machine.data.string(), *place,
        file_lists(*place) ? ""
                           : ". Or wait: the spare moves that replica here once it has been silent "
                             "for replace_after while the cluster serves");
  }

  // Calls `step` with a fresh survey. An Error there is logged, and the next look tries again.
  void look(auto step) {
    try {
      const std::optional committed = line_->admin.ask_for_members();
      if (committed && committed->version() >= members_.version()) members_ = *committed;
      refresh();
      const ClusterStatus status = survey();
      step(suggests_moves(status, config()) && follow_moves() ? survey() : status);
      problem_.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(problem_, error.what()) == error.what()) return;
      log::warn("the spare cannot act", {{"why", problem_}});
    }
  }

  // Only from the members that the last survey was judged by.
  void change(auto make) const {
    MemberChange change(config());
    if (change.result().members_version == config().members_version) make(change);
  }

 private:
  struct Line {
    explicit Line(config::Config given) : config(std::move(given)) {}

    const config::Config config;
    Operator admin{config};
  };

  ClusterStatus survey() {
    // `accept-loss` takes a visit as proof that this disk is no replica's.
    const bool is_idle = !holds_data(spare().machine);
    line_->admin.speak_for_spare(is_idle ? std::optional<std::uint8_t>(index_) : std::nullopt);
    return line_->admin.survey(line_->admin.survey_timeout());
  }

  // Returns whether there were any. The spare's own address is always its file's.
  bool follow_moves() {
    std::vector<config::Move> found = find_moves(config());
    std::erase_if(found,
                  [&](const auto& move) { return own_place() == replica_member(move.index); });
    std::ranges::copy(found, std::back_inserter(moves_));
    refresh();
    return !found.empty();
  }

  void refresh() {
    config::Config present = with_moves(with_members(config::load(file_), members_), moves_);
    if (line_ && format(present, file_) == format(config(), file_)) return;
    std::ignore = spare_in(present, index_, file_);
    line_ = std::make_unique<Line>(std::move(present));
  }

  const config::Path file_;
  const std::size_t index_;
  nopaxos::MemberList members_;
  std::vector<config::Move> moves_;
  std::unique_ptr<Line> line_;
  std::string problem_;
};

void require_fit_machine(const config::Replica& machine, const Binding& binding,
                         const config::Config& config) {
  if (::access(machine.data.c_str(), W_OK) != 0 || !is_directory(machine.data)) {
    throw Error("the spare's data directory {} must exist, and be writable", machine.data.string());
  }
  if (machine.zone.empty() && !zone_outlook(config).zones.empty()) {
    throw Error("the spare needs a zone, since other servers have one");
  }
  const net::UdpSocket own(binding.for_peers(binding.advertised_to_peers(machine.address)));
}

// Returns once the spare is a member, or false on SIGTERM or if it has been removed.
bool await_membership(SpareLookout& lookout, const Binding& binding) {
  Departure departure;
  SparePolicy policy(lookout.spare());
  bool has_place = false;
  const auto volunteer = [&](const ClusterStatus& status) {
    has_place = lookout.has_place_by(status);
    if (lookout.own_place() || lookout.was_removed()) return;
    const config::Replica& machine = lookout.spare().machine;
    policy.follow(lookout.spare());
    const std::optional dead = policy.observe(status, lookout.config(), net::now());
    if (status.complaint) throw Error("{}", status.complaint->explain());
    if (status.silent()) throw Error("no server answers");
    if (holds_data(machine)) {
      const std::optional place = lookout.place_of_its_disk();
      if (!place || lookout.has_successor(*place) || lookout.file_lists(*place) ||
          !policy.is_dead(*place)) {
        throw Error("{}", lookout.advice_on_data());
      }
      require_fit_machine(machine, binding, lookout.config());
      return lookout.move_here(*place);
    }
    if (status.serving_as_reported() && !status.group().learner()) delete_notes(machine);
    if (!dead) return;
    require_fit_machine(machine, binding, lookout.config());
    lookout.change([&](MemberChange& change) {
      if (status.group().learners[*dead] || status.group().size() % 2 == 0) {
        return change.remove(replica_member(*dead));
      }
      const Member own = change.add_replica(machine, dead);
      log::warn("replacing a dead replica", {{"replica", *dead}, {"as_replica", own.index}});
    });
  };
  log::info("standing by", {{"address", lookout.spare().machine.address.text()}});
  for (; !departure.requested(net::now()); std::this_thread::sleep_for(kSpareLooksEvery)) {
    lookout.look(volunteer);
    if (has_place || (lookout.own_place() && holds_data(lookout.spare().machine))) return true;
    if (!lookout.was_removed()) continue;
    log::warn(
        "this server has been removed from the cluster",
        {{"advice",
          "turn off whatever restarts it, or move its data aside to use it as a spare again"}});
    break;
  }
  return false;
}

// The replaced replica goes even if it has come back, unless an operator has changed the replicas.
void remove_replaced(const std::stop_token& stop, SpareLookout& lookout) {
  bool had_work = false;
  bool done = false;
  const auto remove = [&](const ClusterStatus& status) {
    const std::optional own = lookout.own_place();
    if (!own || !status.serving_as_reported() || !status.votes(own->index) ||
        status.group() != lookout.members().group) {
      return;
    }
    const config::Replica& machine = lookout.spare().machine;
    const std::optional replaced = left_to_remove(machine, own->index, lookout.members());
    done = !replaced;
    if (done) return delete_notes(machine);
    had_work = true;
    lookout.change([&](MemberChange& change) { change.remove(replica_member(*replaced)); });
  };
  for (; !done && !stop.stop_requested(); std::this_thread::sleep_for(kSpareLooksEvery)) {
    lookout.look(remove);
    if (done && had_work) log::info("replacement finished");
  }
}

}  // namespace

nopaxos::MemberList remembered_members(const config::Replica& spare) {
  if (!holds_data(spare)) return {};
  std::ostringstream bytes;
  bytes << std::ifstream(spare.data / kJoinedFile, std::ios::binary).rdbuf();
  return decode_joined(bytes.view());
}

Bytes encode_joined(const nopaxos::MemberList& members) {
  const Bytes encoded = wire::encode(members);
  return wire::encode(JoinedFile{storage::checksum(encoded, 0), encoded});
}

nopaxos::MemberList decode_joined(ByteView bytes) {
  const std::optional file = wire::decode<JoinedFile>(bytes);
  if (!file || file->checksum != storage::checksum(file->members, 0)) return {};
  return wire::decode<nopaxos::MemberList>(file->members).value_or(nopaxos::MemberList{});
}

void run_spare(Invocation invocation, std::size_t index, void (*serve)(const Setup&)) {
  SpareLookout lookout(invocation.config_file, index);
  require_fit_machine(lookout.spare().machine, invocation.binding,
                      config::load(invocation.config_file));
  if (!await_membership(lookout, invocation.binding)) return;

  invocation.member = lookout.own_place().value();
  invocation.moves = lookout.moves();
  invocation.members = config::seed_members(lookout.members(), lookout.config());
  if (invocation.members != remembered_members(lookout.spare().machine)) {
    remember_members(lookout.spare().machine, invocation.members);
  }
  const Setup setup(invocation);
  const std::jthread remover(remove_replaced, std::ref(lookout));
  serve(setup);
}

}  // namespace tidelock::server
