// How the commits that come in parts share a space's room for parts.
#include "leases/records/record_store.h"
#include "unit/leases/record_story.h"

namespace tidelock::leases {
namespace {

class Uploads : public RecordStory {
 protected:
  Uploads() : RecordStory({.bytes = 2 << 20, .rate = 1'000'000'000}) {}

  std::vector<RecordWrite> largest() {
    return steps_of("s", {.changes = {RecordPut{"k", Bytes(65'536, 'v')}}},
                    {++service.last_unique});
  }
  [[nodiscard]] std::size_t staged() const {
    return service.machine.records().staged_parts(0).size();
  }
};

// The room takes 12 of them.
TEST_F(Uploads, OfACrowdAsManyAreWholeAsFit) {
  std::vector<std::vector<RecordWrite>> crowd(40);
  std::ranges::generate(crowd, [&] { return largest(); });
  for (std::size_t part = 0; part + 1 < crowd[0].size(); ++part) {
    for (const auto& upload : crowd) write(upload[part]);
  }
  const auto commits = [&](const auto& upload) { return is<Committed>(write(upload.back())); };
  EXPECT_EQ(std::ranges::count_if(crowd, commits), 12);
  EXPECT_EQ(staged(), 0);
}

TEST_F(Uploads, ThoseThatLackTheirFirstPartMakeWay) {
  for (int count = 0; count < 20; ++count) {
    const std::vector upload = largest();
    for (const RecordWrite& part : std::span(upload).subspan(1, upload.size() - 2)) write(part);
  }
  put("k", Bytes(65'536, 'v'));
}

TEST_F(Uploads, AFinishWithAPartTooManyFreesTheOthersThoughTheSpaceIsOverItsRate) {
  write({"s", RecordWrite::Set{.rate = 1}});
  put("k");
  std::vector upload = largest();
  for (const RecordWrite& step : upload) write(step);
  ASSERT_EQ(staged(), upload.size() - 1);
  ++std::get<RecordWrite::Finish>(upload.back().step).parts;
  EXPECT_TRUE(as<CommitDeferred>(write(upload.back())).lacks_parts);
  EXPECT_EQ(staged(), 0);
}

}  // namespace
}  // namespace tidelock::leases
