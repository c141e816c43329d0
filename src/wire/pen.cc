#include "wire/pen.h"

#include <utility>

namespace tidelock::wire {

void Pen::flush() { out_.append(gathered_.data(), std::exchange(used_, 0)); }

}  // namespace tidelock::wire
