#include "admin/spare.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "admin/member_change.h"
#include "admin/spare_policy.h"
#include "admin/zones.h"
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

// An empty file names the replica that the spare replaces, so that a restart can finish the job.
config::Path note_for(const config::Replica& spare, std::uint8_t dead,
                      const config::Config& config) {
  return spare.data / fmt::format("{}{}-{}", kReplacesFile, dead, config.replicas[dead].id.value);
}

std::vector<config::Path> notes_of(const config::Replica& spare) {
  std::vector<config::Path> notes;
  for (const auto& entry : std::filesystem::directory_iterator(spare.data)) {
    if (entry.path().filename().string().starts_with(kReplacesFile)) notes.push_back(entry.path());
  }
  return notes;
}

void delete_notes(const config::Replica& spare) {
  for (const config::Path& note : notes_of(spare)) std::filesystem::remove(note);
}

void write_note(const config::Path& note) {
  const net::Descriptor file(::open(note.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0600),
                             "write to the spare's data directory");
  const net::Descriptor folder(::open(note.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC),
                               "open the spare's data directory");
  net::require(::fsync(folder.get()), "sync the spare's data directory");
}

// No configuration file says which replica a spare has become, and after a restart of the whole
// cluster no server that it can ask may know. So it keeps the members beside its data.
void remember_members(const config::Replica& spare, const nopaxos::MemberList& members) {
  seal::write_key_file(spare.data / kJoinedFile, encode_joined(members), [] { return true; });
}

nopaxos::MemberList remembered_members(const config::Replica& spare) {
  if (!holds_data(spare)) return {};
  std::ostringstream bytes;
  bytes << std::ifstream(spare.data / kJoinedFile, std::ios::binary).rdbuf();
  return decode_joined(bytes.view());
}

std::vector<leases::Principal> no_principals(const config::Config& /*config*/) { return {}; }

std::optional<Member> replica_at(const net::HostPort& address, const config::Config& config) {
  const auto found = std::ranges::find(config.replicas, address, &config::Replica::address);
  if (found == config.replicas.end()) return std::nullopt;
  return replica_member(found - config.replicas.begin());
}

// Follows the cluster's members. Each thread has its own.
class SpareLookout {
 public:
  explicit SpareLookout(config::Config config) : config_(std::move(config)) {}

  [[nodiscard]] const config::Config& config() const { return config_; }

  // Calls `step` with a fresh survey. An Error there is logged, and the next look tries again.
  void look(auto step) {
    try {
      const std::optional members = admin_->ask_for_members();
      if (members && members->version() > config_.members_version) {
        config_ = config::with_members(config_, *members);
        outdated_ = true;
      }
      if (outdated_) admin_ = std::make_unique<Operator>(config_);
      outdated_ = false;
      step(admin_->survey(admin_->survey_patience()));
      problem_.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(problem_, error.what()) == error.what()) return;
      log::warn("the spare cannot act", {{"why", problem_}});
    }
  }

  // Only from the members that the last survey was judged by.
  void change(auto make) const {
    MemberChange change(config_, no_principals);
    if (change.result().members_version == config_.members_version) make(change);
  }

 private:
  config::Config config_;
  std::unique_ptr<Operator> admin_ = std::make_unique<Operator>(config_);
  bool outdated_ = false;  // `admin_` has the addresses of earlier members.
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
  const net::UdpSocket own(binding.for_peers(machine.address.resolve()));
}

// Returns the configuration in which it is a member, or nothing on SIGTERM.
std::optional<config::Config> await_membership(const config::Spare& spare,
                                               const config::Config& file) {
  const config::Replica& machine = spare.machine;
  Departure departure;
  SpareLookout lookout(config::with_members(file, remembered_members(machine)));
  SparePolicy policy(spare);
  const auto is_member = [&] { return replica_at(machine.address, lookout.config()).has_value(); };
  const auto volunteer = [&](const ClusterStatus& status) {
    if (is_member()) return;
    const std::optional dead = policy.observe(status, lookout.config(), net::now());
    if (status.complaint) throw Error("{}", status.complaint->explain());
    if (status.silent()) throw Error("no server answers");
    if (holds_data(machine)) {
      throw Error("it is not a member, and {} holds data; move that aside", machine.data.string());
    }
    if (!dead) return;
    lookout.change([&](MemberChange& change) {
      if (status.group().learners[*dead] || status.group().size() % 2 == 0) {
        return change.remove(replica_member(*dead));
      }
      delete_notes(machine);
      write_note(note_for(machine, *dead, lookout.config()));
      const Member own = change.add_replica(machine);
      log::warn("replacing a dead replica", {{"replica", *dead}, {"as_replica", own.index}});
    });
  };
  log::info("standing by", {{"address", machine.address.text()}});
  for (; !departure.requested(net::now()); std::this_thread::sleep_for(kSpareLooksEvery)) {
    lookout.look(volunteer);
    if (is_member()) return lookout.config();
  }
  return std::nullopt;
}

// The replaced replica goes even if it has come back, unless an operator has made the group odd.
void remove_replaced(const std::stop_token& stop, const config::Replica& machine,
                     SpareLookout& lookout) {
  bool done = false;
  const auto remove = [&](const ClusterStatus& status) {
    done = notes_of(machine).empty();
    const std::optional own = replica_at(machine.address, lookout.config());
    if (done || !own || !status.serving_as_reported() || !status.votes(own->index) ||
        status.group().version != lookout.config().members_version) {
      return;
    }
    for (const std::uint8_t index : status.indexes(Member::Role::kReplica)) {
      if (status.group().size() % 2 == 0 && exists(note_for(machine, index, lookout.config()))) {
        return lookout.change([&](MemberChange& change) { change.remove(replica_member(index)); });
      }
    }
    delete_notes(machine);
    log::info("replacement finished");
  };
  for (; !done && !stop.stop_requested(); std::this_thread::sleep_for(kSpareLooksEvery)) {
    lookout.look(remove);
  }
}

}  // namespace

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
  const config::Path& file = invocation.config_file;
  const config::Config listed = config::load(file);
  if (index >= listed.spares.size() || listed.spares[index].vacant()) {
    throw Error("there is no spare {} among the [[spares]] of {}", index, file.string());
  }
  const config::Spare& spare = listed.spares[index];
  require_fit_machine(spare.machine, invocation.binding, listed);
  const std::optional<config::Config> joined = await_membership(spare, listed);
  if (!joined) return;

  const nopaxos::MemberList members = config::list_members(*joined);
  if (members != remembered_members(spare.machine)) remember_members(spare.machine, members);
  invocation.member = replica_at(spare.machine.address, *joined).value();
  invocation.members = members;
  const Setup setup(invocation);
  SpareLookout lookout(*joined);
  const std::jthread remover(remove_replaced, std::cref(spare.machine), std::ref(lookout));
  serve(setup);
}

}  // namespace tidelock::server
