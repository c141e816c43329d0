#include <fmt/core.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "http/server.h"

namespace tidelock::http {
namespace {

class Workers final : public Handler {
 public:
  using Answer = std::function<Response(const Request&)>;

  Workers(Loop& loop, std::size_t count, Answer answer)
      : loop_(loop), answer_(std::move(answer)), pool_(count) {}

  // The exchange moves back to the loop, since only that thread may destroy it.
  void handle(std::shared_ptr<Exchange> exchange) override {
    if (!exchange->reserve(everyone_, Work::kNew)) {
      return exchange->respond(
          refusal(Status::kUnavailable, "this server has too many requests in progress"));
    }
    boost::asio::post(pool_, [this, exchange = std::move(exchange)]() mutable {
      Response response = answer(exchange->request());
      loop_.post([exchange = std::move(exchange), response = std::move(response)]() mutable {
        exchange->respond(std::move(response));
      });
    });
  }

  [[nodiscard]] Response refusal(Status status, std::string_view why) const override {
    return {status, fmt::format("{}\n", why)};
  }

 private:
  [[nodiscard]] Response answer(const Request& request) const {
    try {
      return answer_(request);
    } catch (const std::exception& error) {
      return refusal(Status::kInternalError, error.what());
    }
  }

  Loop& loop_;
  Answer answer_;
  std::shared_ptr<Party> everyone_ = std::make_shared<Party>();
  boost::asio::thread_pool pool_;
};

}  // namespace

MakeHandler on_workers(std::size_t workers, std::function<Response(const Request&)> answer) {
  return [workers, answer = std::move(answer)](Loop& loop) {
    return std::make_unique<Workers>(loop, workers, answer);
  };
}

}  // namespace tidelock::http
