// Short names for the few letters of a panel's display.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "show/numbering.h"

namespace framelock {

/// ASCII of at most `length` letters, which is at least 4, for each full name. An empty name stays empty.
/// `given` is Show::labels. Whatever has no label there gets one that nothing else has, even in upper case.
/// Earlier names choose first, so they keep their labels when more are added.
std::vector<std::string> make_labels(const std::vector<std::string>& names,
                                     const std::map<std::string, std::vector<std::string>>& given,
                                     std::size_t length);

/// The same for the names by their numbers. What has left the show still holds its labels, and whatever has
/// taken another's number chooses last. So no label passes to another thing as they come and go.
std::vector<std::string> label_numbers(const std::vector<std::string>& names, const NumberHistory& history,
                                       std::map<std::string, std::vector<std::string>> given,
                                       std::size_t length);

}  // namespace framelock
