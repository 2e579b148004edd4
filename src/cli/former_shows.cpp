#include "cli/former_shows.h"

#include "show/input_error.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::string_view kFormerRecord = "show/former";
/// Each must be read at a start.
constexpr std::size_t kMostFormers = 8;

struct FormerVersion {
  Version version;
  ShowTime ended;
};

std::vector<FormerVersion> recent_versions(const Records& records, ShowTime now) {
  const std::optional<Buffer> record = records.get(kFormerRecord);
  auto formers = (record ? decode<std::vector<FormerVersion>>(*record) : std::nullopt)
                     .value_or(std::vector<FormerVersion>());
  std::erase_if(formers, [&](const FormerVersion& former) {
    return former.ended > now || former.ended <= now - kRecordLife;
  });
  return formers;
}

}  // namespace

void save_former_version(Records& records, const Version& version, ShowTime now) {
  if (version.number == 0) return;
  FormerVersion last{version, now};
  last.version.file.stills.clear();
  last.version.proposed.reset();
  std::vector<FormerVersion> formers = recent_versions(records, now);
  // A version that only proposes a file leaves the names as they were.
  if (!formers.empty() && formers.front().version.file == last.version.file) formers.erase(formers.begin());
  formers.insert(formers.begin(), std::move(last));
  formers.resize(std::min(formers.size(), kMostFormers));
  records.put(std::string(kFormerRecord), encode(formers), {});
}

std::deque<DeskHandle::FormerShow> saved_former_shows(NodeShow& show, const Platform& clock) {
  const MonoTime now = clock.now();
  const ShowTime wall = clock.wall();
  std::deque<DeskHandle::FormerShow> shows;
  for (const auto& [version, ended] : recent_versions(show.records(), wall)) {
    if (version.number >= show.version().number) continue;
    try {
      shows.push_back({read_show(version, {show.own_file().path()}), now - (wall - ended)});
    } catch (const InputError&) {
      break;  // An older one would be taken for the file of this one's presses.
    }
  }
  return shows;
}

}  // namespace framelock
