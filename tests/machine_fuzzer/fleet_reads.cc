// The part of Fleet that makes reads.
#include "fleet.h"
#include "leases/streams/streams.h"

namespace tidelock::leases::fuzzer {

Slot::Call Fleet::next_read() { return call_of({dice_.below(runners_.size()), any_read()}); }

Request Fleet::any_read() {
  const History& history = state().history;
  const Revision revision{history.forgotten().value - 1 +
                          dice_.below(lead(history.newest(), history.forgotten()) + 3)};
  const Token token{dice_.coin() ? 0 : state().registrar.revision().value - dice_.below(100)};
  const Bytes prefix = dice_.coin() ? "n" : name();
  const auto maybe = [&](const Bytes& position) { return dice_.coin() ? position : Bytes(); };
  switch (dice_.below(mix_.records_in_10 > 0 ? 14 : 10)) {
    case 0:
      return Watch{prefix, dice_.one_in(4) ? std::nullopt : std::optional(revision)};
    case 1:
      return ReadRange{Subject::kChanges, prefix, maybe(position_of(revision)),
                       maybe(position_of({revision.value + dice_.below(50)}))};
    case 2:
      return ReadRange{dice_.one_of({Subject::kNames, Subject::kHolders}), prefix, maybe(name()),
                       maybe(name())};
    case 3:
      return ListActions{dice_.coin() ? 0 : state().registrar.loss().value + dice_.below(50)};
    case 4:
      return ListPrincipals{};
    case 5:
      return ListOlderActions{};
    case 6:
      return Inspect{{name(), token}, dice_.coin()};
    case 7:
      return Get{name(), token};
    case 8:
      return List{prefix, maybe(name())};
    case 9:
      return ReadGang{name(), dice_.coin() ? 0 : dice_.small(100)};
    default:
      return read_of_records();
  }
}

Request Fleet::read_of_records() {
  const Bytes in = space();
  RecordRead::Keys keys{key()};
  if (!dice_.one_in(3)) keys.prefix = dice_.below(3);
  const auto offset = dice_.one_of({0U, 0U, 1024 * dice_.small(70), dice_.small(100'000)});
  switch (dice_.below(4)) {
    case 0:
      return RecordRead{in, RecordRead::List{keys, revision_in(in), dice_.small(20), offset}};
    case 1:
      return RecordRead{in, RecordRead::Changes{keys, revision_in(in), revision_in(in), offset}};
    case 2:
      return RecordRead{in.substr(0, dice_.below(4)), RecordRead::Describe{}};
    default:
      return RecordRead{in, RecordRead::ListAnchors{anchor(), dice_.coin()}};
  }
}

}  // namespace tidelock::leases::fuzzer
