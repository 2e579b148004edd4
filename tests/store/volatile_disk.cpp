#include "store/volatile_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace framelock {
namespace {

namespace fs = std::filesystem;
using File = VolatileDisk::Remains::File;

constexpr std::size_t kSectorBytes = 512;

std::atomic<VolatileDisk*> the_disk;

fs::path link_to(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

File read_file(const Descriptor& pin) {
  const Descriptor file(checked(open(link_to(pin.get()).c_str(), O_RDONLY | O_CLOEXEC), "open"));
  File found{.size = fs::file_size(link_to(pin.get()))};
  const std::string zeros(64 << 10, 0);
  std::string piece;
  for (std::size_t at = 0; at < found.size; at += zeros.size()) {
    piece = zeros;
    checked(read(file.get(), piece.data(), piece.size()), "read");
    if (piece != zeros) found.start.append(at - found.start.size(), 0).append(piece);
  }
  return found;
}

int sync_or_pass_on(int descriptor, long call) {
  VolatileDisk* disk = the_disk;
  if (disk == nullptr) return static_cast<int>(syscall(call, descriptor));
  if (disk->error_of_folders != 0 && fs::is_directory(link_to(descriptor))) {
    errno = disk->error_of_folders;
    return -1;
  }
  if (disk->syncs_left == 0) {
    errno = EIO;
    return -1;
  }
  if (disk->syncs_left > 0) --disk->syncs_left;
  disk->sync(descriptor);
  return 0;
}

}  // namespace

void VolatileDisk::Remains::copy_to(const fs::path& folder) const {
  for (const auto& [name, file] : files) {
    fs::create_directories((folder / name).parent_path());
    std::ofstream(folder / name, std::ios::binary) << file.start;
    fs::resize_file(folder / name, file.size);
  }
}

VolatileDisk::VolatileDisk() : root_(meet(path())) { the_disk = this; }

VolatileDisk::~VolatileDisk() { the_disk = nullptr; }

void VolatileDisk::confirm() {
  const std::scoped_lock lock(mutex_);
  ++confirmed_;
  cut_power();
}

std::vector<VolatileDisk::Remains> VolatileDisk::power_cuts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(cuts_, {});
}

void VolatileDisk::sync(int descriptor) {
  if (!fs::read_symlink(link_to(descriptor)).string().starts_with(fs::canonical(path()).string())) return;
  const std::scoped_lock lock(mutex_);
  cut_power();
  Node& node = nodes_.at(meet(link_to(descriptor)));
  if (node.is_folder) {
    node.synced_names = names_in(node);
  } else {
    node.synced = read_file(node.pin);
  }
}

VolatileDisk::Inode VolatileDisk::meet(const fs::path& path) {
  Descriptor pin(checked(open(path.c_str(), O_PATH | O_CLOEXEC), path.string()));
  struct stat facts {};
  checked(fstat(pin.get(), &facts), path.string());
  nodes_.try_emplace(facts.st_ino, Node{std::move(pin), S_ISDIR(facts.st_mode)});
  return facts.st_ino;
}

VolatileDisk::Names VolatileDisk::names_in(const Node& folder) {
  Names names;
  for (const auto& entry : fs::directory_iterator(link_to(folder.pin.get())))
    names[entry.path().filename()] = meet(entry);
  return names;
}

void VolatileDisk::cut_power() {
  for (const unsigned kept_percent : {0, 50, 95, 100})
    add_remains(nodes_.at(root_), {}, kept_percent, cuts_.emplace_back(Remains{confirmed_}));
}

void VolatileDisk::add_remains(const Node& node, const fs::path& name, unsigned kept_percent,
                               Remains& remains) {
  const auto is_kept = [&] { return dice_() % 100 < kept_percent; };
  if (node.is_folder) {
    Names now = names_in(node);
    Names names = node.synced_names;
    std::erase_if(names, [&](const auto& old) { return !now.contains(old.first) && is_kept(); });
    for (const auto& [child, inode] : now) {
      if (is_kept()) names[child] = inode;
    }
    for (const auto& [child, inode] : names)
      add_remains(nodes_.at(inode), name / child, kept_percent, remains);
    return;
  }
  File now = read_file(node.pin);
  File& left = remains.files[name] = node.synced;
  if (is_kept()) left.size = now.size;
  const std::size_t end = std::max(left.start.size(), now.start.size());
  left.start.resize(end);
  now.start.resize(end);
  for (std::size_t at = 0; at < end; at += kSectorBytes) {
    if (is_kept()) left.start.replace(at, kSectorBytes, now.start, at, kSectorBytes);
  }
}

}  // namespace framelock

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return framelock::sync_or_pass_on(descriptor, SYS_fsync); }
extern "C" int fdatasync(int descriptor) { return framelock::sync_or_pass_on(descriptor, SYS_fdatasync); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
