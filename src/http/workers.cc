#include "http/workers.h"

#include <fmt/core.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include <algorithm>
#include <deque>
#include <list>

namespace tidelock::http {

class Workers::Crew {
 public:
  struct Job {
    std::shared_ptr<Exchange> exchange;
    Work work;
    std::function<Response()> answer;
  };

  Crew(Loop& loop, std::size_t threads)
      : loop_(loop), quarter_(threads / 4), free_(threads), pool_(threads) {}

  void add(const std::shared_ptr<Party>& party, Job job) {
    auto line = std::ranges::find(lines_, party, &Line::party);
    if (line == lines_.end()) line = lines_.insert(line, {.party = party});
    std::erase_if(line->waiting, [](const Job& old) { return old.exchange->was_displaced(); });
    line->waiting.push_back(std::move(job));
    start_jobs();
  }

 private:
  struct Line {
    std::shared_ptr<Party> party;
    std::deque<Job> waiting{};
    std::size_t running = 0;
  };
  using Lines = std::list<Line>;

  static Response answer(const Job& job) {
    try {
      return job.answer();
    } catch (const std::exception& error) {
      return {Status::kInternalError, fmt::format("{}\n", error.what())};
    }
  }

  [[nodiscard]] bool may_start(const Line& line) const {
    if (line.waiting.empty() || line.running == quarter_) return false;
    return free_ > (line.waiting.front().work == Work::kUpkeep ? 0 : quarter_);
  }

  Lines::iterator next_in_turn() {
    auto next = lines_.end();
    for (auto line = lines_.begin(); line != lines_.end(); ++line) {
      if (may_start(*line) && (next == lines_.end() || line->running < next->running)) next = line;
    }
    return next;
  }

  void start_jobs() {
    for (auto line = next_in_turn(); line != lines_.end(); line = next_in_turn()) start(line);
  }

  // The exchange moves back to the loop, since only that thread may destroy it.
  void start(Lines::iterator line) {
    --free_;
    ++line->running;
    lines_.splice(lines_.end(), lines_, line);
    boost::asio::post(pool_, [this, line, job = std::move(line->waiting.front())]() mutable {
      Response response = answer(job);
      loop_.post([this, line, exchange = std::move(job.exchange),
                  response = std::move(response)]() mutable {
        exchange->respond(std::move(response));
        finish(line);
      });
    });
    line->waiting.pop_front();
  }

  void finish(Lines::iterator line) {
    ++free_;
    if (--line->running == 0 && line->waiting.empty()) lines_.erase(line);
    start_jobs();
  }

  Loop& loop_;
  std::size_t quarter_;
  std::size_t free_;
  Lines lines_;  // The one that has waited longest for a turn is first.
  boost::asio::thread_pool pool_;
};

Workers::Workers(Loop& loop, std::size_t threads) : crew_(std::make_unique<Crew>(loop, threads)) {}

Workers::~Workers() = default;

void Workers::run(std::shared_ptr<Exchange> exchange, const std::shared_ptr<Party>& party,
                  Work work, std::function<Response()> answer) {
  if (!exchange->reserve(party, work)) {
    return exchange->respond({Status::kUnavailable, "you have too many requests in progress\n"});
  }
  crew_->add(party, {std::move(exchange), work, std::move(answer)});
}

}  // namespace tidelock::http
