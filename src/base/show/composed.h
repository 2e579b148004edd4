#pragma once

#include <string>
#include <string_view>

namespace framelock {

/// In Unicode's composed form (NFC), if it has an accent (U+0300 to U+036F) that is typed apart from its
/// letter. Any other text stays as it is, since earlier releases made ids from it so.
std::string composed(std::string_view text);

}  // namespace framelock
