#pragma once

#include <functional>
#include <future>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/strong.h"
#include "config/config.h"
#include "config/members.h"
#include "net/resolver.h"
#include "protocol/member_list.h"
#include "server/member.h"

namespace tidelock::server {

// Of the replicas' addresses, as the configuration spells them.
using AddressesDigest = Opaque<struct AddressesDigestTag>;
[[nodiscard]] AddressesDigest digest_addresses(const config::Config& config);

// Asks the running servers which replicas are not where a configuration says. It may throw Error.
using MoveFinder = std::function<std::vector<config::Move>(const config::Config&)>;

// Where a server or an operator's command sends to. It follows DNS, and can be told to read the
// configuration again. A server whose name has never resolved has no address, and so is silent.
//
// No promise depends on this: servers that disagree about an address only keep a replica from
// voting.
class AddressBook {
 public:
  static constexpr Duration kFirstLookupsTimeout = 2s;

  // With `local`, it has only the addresses that a socket there can reach: those of its family.
  explicit AddressBook(config::Config file, const std::optional<net::Address>& local = {},
                       nopaxos::MemberList list = {});

  // Takes in new addresses, without waiting, and logs the changes. False if there were none.
  bool poll();
  // For a command, which would otherwise take every server with a name for silent at first.
  void await_first_lookups(Duration timeout = kFirstLookupsTimeout) {
    resolver_.await_first_lookups(timeout);
  }
  [[nodiscard]] bool awaits_lookup() const {  // Some name's first.
    return resolver_.problems().size() > resolver_.failures().size();
  }
  // Reads the file on another thread. A later poll() takes the servers' addresses from it, and
  // nothing else.
  void read_again(const config::Path& file);
  // Calls `find` on another thread, unless it has done so lately. A later poll() takes the moves,
  // which last until the file is read again.
  void look_for_moves(const MoveFinder& find, Instant now);

  // Takes the servers from `list`, as config::with_members() does. Throws Error for a bad address.
  void follow(const nopaxos::MemberList& list);
  // The configuration, with the servers that it knows now.
  [[nodiscard]] const config::Config& config() const { return config_; }

  [[nodiscard]] std::span<const net::Address> all(Member member) const;
  // Where to send. Of a name's several addresses, that is the one from which its server has just
  // been heard; if there is none, it is all of them.
  [[nodiscard]] std::span<const net::Address> targets(Member member) const;
  // For each authentic datagram. A server keeps its address for as long as it is heard there.
  void note_heard(Member member, const net::Address& source, Instant now);
  // The one whose only target this is.
  [[nodiscard]] std::optional<Member> member_with(const net::Address& address) const;
  [[nodiscard]] net::Address wildcard() const;  // A place from which to send to any of them.
  [[nodiscard]] AddressesDigest digest() const;
  [[nodiscard]] std::vector<std::string> problems() const { return resolver_.problems(); }

 private:
  static constexpr Duration kLookupInterval = 2s;
  static constexpr Duration kHeardAddressLasts = 1s;
  static constexpr Duration kMoveSearchInterval = 2s;

  struct Heard {
    net::Address at;
    Instant until;
  };

  void adopt_file();
  void adopt_moves();
  void log_changes();

  config::Config file_;
  nopaxos::MemberList list_;
  config::Config config_;
  std::vector<Member> members_;  // In the order of the resolver's names.
  net::Resolver resolver_;
  std::map<Member, Heard> heard_;  // Only of names with several addresses.
  std::future<config::Config> reading_;
  std::future<std::vector<config::Move>> search_;
  Instant search_at_;
  bool polled_ = false;
  std::string file_problem_;  // Logged already, as are these two.
  std::vector<std::string> logged_failures_;
  std::map<Member, std::string> logged_addresses_;
};

}  // namespace tidelock::server
