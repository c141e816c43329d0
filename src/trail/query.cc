#include "trail/query.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/error.h"
#include "trail/gang_members.h"

namespace tidelock::trail {
namespace {

Json holder_in(const Json& line, bool is_ticket) {
  Json holder;
  for (const char* key : {"token", "principal", "host", "in_gang", "value", "value_base64"}) {
    if (line.contains(key)) holder[key] = line[key];
  }
  if (is_ticket) holder["in_transfer"] = true;
  return holder;
}

using Keys = std::array<const char*, 2>;
constexpr Keys kActor{"principal", "host"};
constexpr Keys kValue{"value", "value_base64"};

bool agree_on(const Keys& keys, const Json& one, const Json& other) {
  return std::ranges::all_of(
      keys, [&](const char* key) { return one.value(key, Json()) == other.value(key, Json()); });
}

void copy(const Keys& keys, const Json& from, Json& to) {
  for (const char* key : keys) {
    if (from.contains(key)) {
      to[key] = from[key];
    } else {
      to.erase(key);
    }
  }
}

void set_value(Tenure& tenure, const Json& line, WallTime from) {
  tenure.earlier_values.push_back({from, tenure.holder});
  copy(kValue, line, tenure.holder);
}

// The service flags a new value only if its actor differs from the holder's, to the second.
bool only_sets_value(const Json& line, const Tenure& tenure) {
  using std::chrono::floor, std::chrono::seconds;
  return line.contains("keeps_actor") ||
         (agree_on(kActor, line, tenure.holder) &&
          floor<seconds>(time_in(line)) == floor<seconds>(tenure.from));
}

bool is_named(const Tenure& tenure) { return tenure.holder.contains("principal"); }

// Goes through the marks and one name's lines. A run is a part of the trail with no gap. Its
// changes show every holder that came or went, and a listing anywhere in it shows those that
// stayed.
class HistoryBuilder {
 public:
  void on_mark(std::string_view kind, const Progress& progress, WallTime gap_from) {
    if (kind == kGapInChanges && run_) {
      run_->span.to = std::max(run_->span.to, gap_from);
      end_run();
    }
    if (!run_) begin_run({std::max(progress.time, progress.read_at), progress.time});
    run_->span.to = std::max(run_->span.to, progress.time);
    run_->is_listed = run_->is_listed || (kind == kListingEnds && run_->began_listing);
    run_->began_listing = run_->began_listing || kind == kListingBegins;
    if (kind != kListingEnds) return;
    for (const Json& line : std::exchange(listed_, {})) add_listed(line);
    // Without its gang's name, a member's later holders cannot be found. That gang was over before
    // the listing was.
    const auto lacks_its_gang = [&](std::size_t index) { return !history_.tenures[index].gang(); };
    if (std::ranges::any_of(std::exchange(run_->ended_members, {}), lacks_its_gang))
      history_.unsure.push_back({began(), std::max(progress.time, progress.read_at)});
  }

  // A listing can be ahead of the changes around it, or behind them. So what it adds to them counts
  // only at its end, when they have caught up.
  void on_holder(const Json& line) { listed_.push_back(line); }

  void on_change(const Json& line) {
    const std::string kind = line.at("change");
    const Token token = line.at("token");
    if (run_) run_->span.to = std::max(run_->span.to, time_in(line));
    if (kind == "revoked") {
      Json& ending = tenure_of(token).ending;
      ending["revoked_at"] = line.value("time", "");
      ending["revoked_by"] = line.value("principal", "");
      ending["revoked_from"] = line.value("host", "");
      if (line.contains("preempted")) ending["preempted"] = true;
    } else if (kind == "released" || kind == "expired") {
      end(token, line);
    } else if (kind == "updated") {
      update(token, line);
    } else if (kind == "granted" || kind == "transferred") {
      if (line.contains("replaces")) end(line.at("replaces"), line);
      begin(line, kind == "transferred");
    }
  }

  void end_run() {
    if (!run_) return;
    for (const Json& line : std::exchange(listed_, {})) {
      if (time_in(line) + 1s <= began()) add_listed(line);  // No change can have preceded it.
    }
    for (const auto& [token, index] : open_) history_.tenures[index].surely_until = run_->span.to;
    if (run_->is_listed) history_.covered.push_back(run_->span);
    history_.has_hole = history_.has_hole || !run_->is_listed;
    open_at_last_end_ = std::exchange(open_, {});
    seen_.clear();
    run_.reset();
  }

  NameHistory finish() {
    end_run();
    for (std::size_t index = 0; index < history_.tenures.size(); ++index) {
      Tenure& tenure = history_.tenures[index];
      const auto open = open_at_last_end_.find(tenure.holder.at("token"));
      const bool lasts = open != open_at_last_end_.end() && open->second == index;
      if (lasts || tenure.ending.contains("ended")) continue;
      tenure.ending["ended"] = "unknown";
      tenure.ending["last_seen"] = leases::time_text(tenure.surely_until);
    }
    std::ranges::stable_sort(history_.tenures, {}, &Tenure::surely_from);
    return std::move(history_);
  }

 private:
  struct Run {
    Span span;
    bool began_listing = false;
    bool is_listed = false;
    std::vector<std::size_t> ended_members;  // Indexes of tenures, since the last listing.
  };

  void begin_run(Span span) {
    history_.has_hole = std::exchange(has_had_run_, true);
    run_ = Run{span};
  }

  [[nodiscard]] WallTime began() const { return run_ ? run_->span.from : WallTime::max(); }

  Tenure& begin(const Json& line, bool is_ticket) {
    const Token token = line.at("token");
    seen_[token].push_back(latest_[token] = open_[token] = history_.tenures.size());
    Tenure& tenure = history_.tenures.emplace_back();
    tenure.holder = holder_in(line, is_ticket);
    const Token replaces = line.value("replaces", token);
    tenure.first_token = first_tokens_[token] =
        first_tokens_.try_emplace(replaces, replaces).first->second;
    tenure.from = tenure.surely_from = time_in(line);
    return tenure;
  }

  // A token that the run has not shown yet was there when the run began.
  Tenure& tenure_of(Token token) {
    if (!seen_.contains(token)) begin({{"token", token}}, false).surely_from = began();
    return history_.tenures[open_[token] = latest_[token]];
  }

  void update(Token token, const Json& line) {
    if (Tenure& tenure = tenure_of(token); only_sets_value(line, tenure)) {
      return set_value(tenure, line, time_in(line));
    }
    end(token, line);
    begin(line, false);
  }

  void add_listed(const Json& line) {
    add_listed_holder(line);
    note_revocation(line, history_.tenures[latest_[line.at("token")]].ending);
  }

  static void note_revocation(const Json& line, Json& ending) {
    if (line.contains("revoked") && !ending.contains("revoked_at")) ending["revoked"] = true;
  }

  void add_listed_holder(const Json& line) {
    const Token token = line.at("token");
    const bool is_ticket = line.at("holder") == "ticket";
    if (seen_.contains(token)) return name_holder(seen_[token], line, is_ticket);
    const bool is_known = latest_.contains(token);  // From before a gap, which may hide an update.
    if (is_known && agree_on(kActor, history_.tenures[latest_[token]].holder, line)) {
      Tenure& known = history_.tenures[latest_[token]];
      if (!agree_on(kValue, known.holder, line)) {
        set_value(known, Json::object(), known.surely_until);
        set_value(known, line, began());
      }
      return seen_[token].push_back(open_[token] = latest_[token]);
    }
    Tenure& tenure = begin(line, is_ticket);
    tenure.surely_from =
        is_known || tenure.from == WallTime{} ? began() : std::min(tenure.from + 1s, began());
  }

  // Of a token's tenures, those before its first grant or adoption in this run lack their actor.
  void name_holder(const std::vector<std::size_t>& indexes, const Json& line, bool is_ticket) {
    std::vector<Tenure>& all = history_.tenures;
    const auto named =
        std::ranges::find_if(indexes, [&](std::size_t index) { return is_named(all[index]); });
    if (named == indexes.begin()) return;
    if (named != indexes.end() && time_in(line) + 1s > all[*named].from) return;
    Tenure& first = all[indexes.front()];
    first.from = time_in(line);
    // A listing may be behind the values that the changes have shown.
    Json holder = holder_in(line, is_ticket);
    if (indexes.size() > 1 || !first.earlier_values.empty()) copy(kValue, first.holder, holder);
    first.holder = std::move(holder);
  }

  void end(Token token, const Json& line) {
    Tenure& tenure = tenure_of(token);
    const std::string kind = line.at("change");
    tenure.until = tenure.surely_until = time_in(line);
    tenure.ending["ended"] = kind == "granted" ? "redeemed" : kind;
    if (line.contains("unrenewed_ms")) tenure.ending["unrenewed_ms"] = line["unrenewed_ms"];
    note_revocation(line, tenure.ending);
    for (const char* key : kActor) {
      if (kind == "expired" && line.contains(key)) tenure.holder.emplace(key, Json(line[key]));
    }
    if (run_ && line.contains("in_gang")) run_->ended_members.push_back(open_[token]);
    open_.erase(token);
  }

  NameHistory history_;
  std::optional<Run> run_;
  bool has_had_run_ = false;
  std::map<Token, std::size_t> open_at_last_end_;  // `open_`, as the last run ended.
  std::map<Token, Token> first_tokens_;
  std::map<Token, std::size_t> latest_;  // The index of each token's last tenure.
  std::map<Token, std::size_t> open_;    // Those that this run has shown, and not their end.
  std::map<Token, std::vector<std::size_t>> seen_;  // All that this run has shown.
  std::vector<Json> listed_;                        // By a listing that has not ended.
};

std::string quoted(const std::string& name) {
  return Json(name).dump(-1, ' ', true, Json::error_handler_t::replace);
}

// The name of a line as quoted() gives it, without the cost of parsing the line.
std::string_view quoted_name_in(std::string_view line) {
  constexpr std::string_view kKey = R"("name":")";
  const std::size_t key = line.find(kKey);
  if (key == std::string_view::npos) return {};
  line.remove_prefix(key + kKey.size() - 1);
  std::size_t end = 1;
  while (end < line.size() && line[end] != '"') end += line[end] == '\\' ? 2 : 1;
  return line.substr(0, end + 1);
}

// Reads all the files once. One of the `others` that the trail does not follow has no tenures.
std::map<std::string, NameHistory> read_histories(const Path& directory, const std::string& name,
                                                  std::set<std::string> others) {
  const std::vector numbers = file_numbers(directory);
  if (numbers.empty()) throw Error("{} has no files of `tidelock audit`", directory.string());
  others.insert(name);
  std::map<std::string, HistoryBuilder, std::less<>> builders;  // By quoted name.
  for (const std::string& each : others) builders[quoted(each)];

  const auto on_mark = [&](const Json& mark) {
    const Progress progress = progress_in(mark);
    if (!name.starts_with(progress.prefix))
      throw Error("these files follow only the names that start with {}", progress.prefix);
    const std::string kind = mark.at("mark");
    const WallTime gap_from = time_in(mark, "from");
    for (auto& [key, builder] : builders) builder.on_mark(kind, progress, gap_from);
  };
  const auto on_line = [&](const std::string& line) {
    if (line.starts_with(kMarkLine)) return on_mark(Json::parse(line));
    const auto found = builders.find(quoted_name_in(line));
    if (found == builders.end()) return;
    if (line.starts_with(kChangeLine)) found->second.on_change(Json::parse(line));
    if (line.starts_with(kHolderLine)) found->second.on_holder(Json::parse(line));
  };
  std::uint64_t expected = 0;
  for (const std::uint64_t number : numbers) {
    if (number != expected) {
      for (auto& [key, builder] : builders) builder.end_run();
    }
    bool is_empty = true;
    const std::uint64_t torn =
        read_lines(file_path(directory, number), [&](const std::string& line) {
          is_empty = false;
          on_line(line);
        });
    expected = is_empty || torn > 0 ? 0 : number + 1;
  }
  std::map<std::string, NameHistory> histories;
  for (const std::string& each : others) histories[each] = builders[quoted(each)].finish();
  return histories;
}

}  // namespace

std::optional<std::string> Tenure::gang() const {
  if (!holder.contains("in_gang") || !holder.contains("value")) return std::nullopt;
  return holder.at("value").get<std::string>();
}

Json Tenure::json() const {
  Json all = holder;
  if (from != WallTime{}) all["from"] = leases::time_text(from);
  if (until != WallTime{}) all["until"] = leases::time_text(until);
  if (ending.is_object()) all.update(ending);
  return all;
}

std::vector<Tenure> NameHistory::at(WallTime time) const {
  std::vector<Tenure> found;
  std::ranges::copy_if(tenures, std::back_inserter(found), [&](const Tenure& tenure) {
    if (tenure.surely_until < tenure.surely_from) return false;  // It ended before its run began.
    return tenure.surely_from == time || (tenure.surely_from < time && time < tenure.surely_until);
  });
  for (Tenure& tenure : found) {
    const auto then =
        std::ranges::upper_bound(tenure.earlier_values, time, {}, &Tenure::EarlierValue::until);
    if (then != tenure.earlier_values.end()) copy(kValue, then->holder, tenure.holder);
  }
  return found;
}

bool NameHistory::is_complete() const {
  return !has_hole && unsure.empty() && std::ranges::all_of(tenures, is_named);
}

bool NameHistory::covers(WallTime time) const {
  const auto is_around = [&](Span span) { return span.from < time && time < span.to; };
  const auto touches = [&](Span span) { return span.from <= time && time <= span.to; };
  return std::ranges::any_of(covered, is_around) && std::ranges::none_of(unsure, touches) &&
         std::ranges::all_of(at(time), is_named);
}

std::vector<Tenure> tenures_in(const std::deque<Change>& changes, const NameInfo& info) {
  HistoryBuilder builder;
  std::string line;
  builder.on_mark(kListingBegins, {}, {});
  for (const Change& change : changes) {
    add_change(line, change);
    builder.on_change(Json::parse(std::exchange(line, {})));
  }
  for (const Holder& holder : info.holders) {
    add_holder(line, info.name, holder);
    builder.on_holder(Json::parse(std::exchange(line, {})));
  }
  builder.on_mark(kListingEnds, {}, {});
  return builder.finish().tenures;
}

NameHistory history_of(const Path& directory, const std::string& name) {
  NameHistory history = std::move(read_histories(directory, name, {}).at(name));
  std::set<std::string> gangs;
  for (const Tenure& tenure : history.tenures) {
    if (const std::optional gang = tenure.gang()) gangs.insert(*gang);
  }
  if (gangs.empty()) return history;
  // This reads the member again, so that all histories are of the same files.
  const std::map histories = read_histories(directory, name, gangs);
  return with_gangs_holders(histories.at(name), histories);
}

}  // namespace tidelock::trail
