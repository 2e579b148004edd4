#include "drill/run/folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include "drill/report/frame_rows.h"
#include "drill/report/text_file.h"
#include "show/input_error.h"

namespace framelock::drill {

Folder::Folder(const std::filesystem::path& top, std::string_view drill_text)
    : top_(std::filesystem::absolute(top)) {
  std::error_code error;
  std::filesystem::create_directories(top_, error);
  if (error) throw InputError(top.string() + ": " + error.message());
  lock_ = Descriptor(checked(open(top_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), top.string()));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    const std::error_code why(errno, std::generic_category());
    throw InputError(top.string() + (why == std::errc::operation_would_block
                                         ? ": another drill is using it"
                                         : ": cannot lock it: " + why.message()));
  }

  const auto mark = cluster() / "as-played.toml";
  if (exists(cluster()) && !exists(mark)) {
    throw InputError(cluster().string() + ": is in the way, and no drill made it; choose another --out");
  }
  std::filesystem::remove_all(cluster());
  for (const auto* name : {"report.json", "frames.csv", "switches.jsonl", "previews.jsonl", "upgrade.log"}) {
    std::filesystem::remove(top_ / name);
  }
  std::filesystem::create_directory(cluster());
  write_file(mark, [&](std::ostream& out) { out << drill_text; });
}

std::filesystem::path Folder::log(const NodeConfig& node) const { return top_ / (file_stem(node) + ".log"); }

}  // namespace framelock::drill
