// Why a store must check fencing tokens. Ada holds the lease on an account, reads its balance, sees
// that her lease is safe, and is then paused, as a garbage collector or a hypervisor might do. Her
// lease expires, and Bob makes a deposit. Then she wakes and writes. The story is told twice.
//
// usage: fenced_store [CLUSTER_FILE]
#include <sqlite3.h>
#include <sys/wait.h>
#include <tidelock/client.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

namespace {

using namespace std::chrono_literals;

struct Setting {
  tidelock::ClientOptions cluster;
  std::filesystem::path database;
  bool checks_tokens = true;
};

class Store {
 public:
  explicit Store(const Setting& setting) : checks_tokens_(setting.checks_tokens) {
    sqlite3_open(setting.database.c_str(), &db_);
    run("CREATE TABLE IF NOT EXISTS account AS SELECT 0 AS balance, 0 AS fence");
  }
  Store(const Store&) = delete;
  ~Store() { sqlite3_close(db_); }

  // A read raises the fence too. Otherwise the former holder could still write between the new
  // holder's read and its write.
  std::optional<std::int64_t> read(tidelock::Token token) {
    return run("UPDATE account SET fence = ?1" + guard() + " RETURNING balance", token);
  }
  bool write(tidelock::Token token, std::int64_t balance) {
    return run("UPDATE account SET fence = ?1, balance = ?2" + guard() + " RETURNING 1", token,
               balance)
        .has_value();
  }
  std::int64_t balance() { return run("SELECT balance FROM account").value(); }

 private:
  // The whole difference. It is in the same statement as the change, so nothing can come between.
  [[nodiscard]] std::string guard() const { return checks_tokens_ ? " WHERE fence <= ?1" : ""; }

  // The first value of the first row, if there is one.
  std::optional<std::int64_t> run(const std::string& sql, std::integral auto... values) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(db_, sql.c_str(), -1, &statement, nullptr);
    [[maybe_unused]] int place = 0;
    (sqlite3_bind_int64(statement, ++place, static_cast<std::int64_t>(values)), ...);
    std::optional<std::int64_t> value;
    if (sqlite3_step(statement) == SQLITE_ROW) value = sqlite3_column_int64(statement, 0);
    if (sqlite3_finalize(statement) != SQLITE_OK || statement == nullptr) {
      throw std::runtime_error(sqlite3_errmsg(db_));
    }
    return value;
  }

  bool checks_tokens_;
  sqlite3* db_ = nullptr;
};

// Returns how much the store accepted.
int deposit(const Setting& setting, const char* who, int amount, bool unlucky) {
  tidelock::Client client(setting.cluster);
  const tidelock::Lease lease = client.acquire("account", {.ttl = 2s, .wait = 1min}).wait().value();
  Store store(setting);
  const std::int64_t balance = store.read(lease.token()).value();
  if (!lease.safe()) return 0;
  if (unlucky) std::raise(SIGSTOP);
  const bool accepted = store.write(lease.token(), balance + amount);
  std::cout << "  " << who << " deposits " << amount << " with token " << lease.token() << ": "
            << (accepted ? "accepted\n" : "rejected\n");
  return accepted ? amount : 0;
}

void tell_the_story(const Setting& setting) {
  std::cout << (setting.checks_tokens ? "With" : "Without") << " the check:\n";
  const pid_t ada = ::fork();
  if (ada < 0) throw std::runtime_error("cannot fork");
  if (ada == 0) ::_exit(deposit(setting, "Ada", 10, /*unlucky=*/true));
  int status = 0;
  ::waitpid(ada, &status, WUNTRACED);
  if (!WIFSTOPPED(status)) throw std::runtime_error("Ada did not get as far as her pause");
  std::cout << "  Ada holds the lease, and is paused\n";

  int deposited = deposit(setting, "Bob", 50, /*unlucky=*/false);
  ::kill(ada, SIGCONT);
  ::waitpid(ada, &status, 0);
  deposited += WEXITSTATUS(status);

  const std::int64_t balance = Store(setting).balance();
  std::cout << "  deposits " << deposited << ", balance " << balance << ": "
            << (balance == deposited ? "intact\n" : "CORRUPTED\n");
  std::filesystem::remove(setting.database);
}

}  // namespace

int main(int argc, char** argv) try {
  std::cout << std::unitbuf;
  const tidelock::ClientOptions cluster{.config_file = argc > 1 ? argv[1] : "local/tidelock.toml"};
  const auto database =
      std::filesystem::temp_directory_path() / ("account-" + std::to_string(::getpid()) + ".db");
  for (const bool checks_tokens : {false, true}) tell_the_story({cluster, database, checks_tokens});
} catch (const std::exception& error) {
  std::cerr << "fenced_store: " << error.what() << '\n';
  return 1;
}
