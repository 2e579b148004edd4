#include "sidecar/confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace framelock::sidecar {
namespace {

namespace fs = std::filesystem;

#ifdef __x86_64__
constexpr std::uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#else
constexpr std::uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#endif

std::vector<fs::path> folders_in(std::istream&& list, char separator) {
  std::vector<fs::path> folders;
  for (std::string folder; std::getline(list, folder, separator);) {
    if (folder.starts_with('/')) folders.emplace_back(folder);
  }
  return folders;
}

std::vector<fs::path> folders_in(const char* variable) {
  const char* const list = secure_getenv(variable);
  return folders_in(std::istringstream(list != nullptr ? list : ""), ':');
}

/// Wherever the loader may look, and nowhere that a show is kept.
std::vector<fs::path> readable_by(const std::string& program) {
  std::vector<fs::path> paths = folders_in("LD_LIBRARY_PATH");
  paths.insert(paths.end(), {"/etc/ld.so.cache", "/sys/devices/system", "/nix/store"});
  for (const fs::path prefix : {"/", "/usr", "/usr/local"})
    paths.insert(paths.end(), {prefix / "bin", prefix / "lib", prefix / "lib64"});
  std::error_code is_missing;
  for (const auto& file : fs::directory_iterator("/etc/ld.so.conf.d", is_missing))
    std::ranges::copy(folders_in(std::ifstream(file.path()), '\n'), std::back_inserter(paths));
  for (const fs::path& folder : folders_in("PATH")) {
    const fs::path file = fs::canonical(folder / program, is_missing);
    if (!is_missing)
      paths.insert(paths.end(), {file, file.parent_path() / "../lib", file.parent_path() / "../lib64"});
  }
  return paths;
}

Descriptor rules_for_files(const std::string& program) {
  constexpr std::uint64_t kOfFiles = LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE;
  // All that Landlock's first version knows. The filter of calls refuses what later ones added.
  const landlock_ruleset_attr all{.handled_access_fs = 2 * LANDLOCK_ACCESS_FS_MAKE_SYM - 1};
  Descriptor rules(static_cast<int>(syscall(SYS_landlock_create_ruleset, &all, sizeof all, 0)));
  if (!rules) return rules;
  for (const fs::path& path : readable_by(program)) {
    const Descriptor place(open(path.c_str(), O_PATH | O_CLOEXEC));
    if (!place) continue;
    const landlock_path_beneath_attr rule{
        kOfFiles | (fs::is_directory(path) ? LANDLOCK_ACCESS_FS_READ_DIR : 0), place.get()};
    checked(syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0), path);
  }
  return rules;
}

/// Any other call fails as if the kernel lacked it, which libraries take in their stride.
std::vector<sock_filter> filter_of_calls() {
  const auto load = [](std::size_t at) {
    return sock_filter{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(at)};
  };
  const auto skip_unless = [](std::uint32_t value, std::uint8_t count) {
    return sock_filter{BPF_JMP | BPF_JEQ | BPF_K, 0, count, value};
  };
  constexpr sock_filter kAllow{BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW};
  constexpr sock_filter kRefuse{BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | ENOSYS};
  std::vector<sock_filter> filter{load(offsetof(seccomp_data, arch)),
                                  {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, kArchitecture},
                                  kRefuse,
                                  load(offsetof(seccomp_data, nr))};
  const auto allow = [&](std::initializer_list<std::uint32_t> calls) {
    for (const std::uint32_t call : calls) filter.insert(filter.end(), {skip_unless(call, 1), kAllow});
  };
  const auto allow_without = [&](std::uint32_t call, std::size_t argument, std::uint32_t bits) {
    filter.insert(filter.end(), {skip_unless(call, 4),
                                 load(offsetof(seccomp_data, args) + 8 * argument),
                                 {BPF_JMP | BPF_JSET | BPF_K, 1, 0, bits},
                                 kAllow,
                                 kRefuse});
  };
  allow({SYS_read, SYS_readv, SYS_pread64, SYS_write, SYS_writev, SYS_lseek, SYS_close, SYS_close_range,
         SYS_dup, SYS_dup3, SYS_pipe2, SYS_ppoll});
  allow({SYS_fstat, SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_faccessat2, SYS_readlinkat, SYS_getdents64,
         SYS_getcwd});
  allow({SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_mlock, SYS_munlock});
  allow({SYS_futex, SYS_set_tid_address, SYS_set_robust_list, SYS_rseq, SYS_sched_yield,
         SYS_sched_getaffinity, SYS_execve, SYS_wait4, SYS_exit, SYS_exit_group});
  allow({SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_restart_syscall});
  allow({SYS_clock_gettime, SYS_gettimeofday, SYS_clock_nanosleep, SYS_nanosleep, SYS_getrusage,
         SYS_getrandom, SYS_sysinfo, SYS_uname});
  allow({SYS_getpid, SYS_getppid, SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid});
#ifdef __x86_64__
  allow({SYS_arch_prctl, SYS_access, SYS_stat, SYS_readlink, SYS_poll, SYS_dup2, SYS_vfork});
#endif
  allow_without(SYS_openat, 2, O_ACCMODE | O_CREAT | O_TRUNC);
  allow_without(SYS_clone, 0, CLONE_NEWUSER);
  allow_without(SYS_prlimit64, 0, ~0U);  // Of itself alone.
  allow_without(SYS_fcntl, 1, ~7U);      // F_SETOWN, which is 8, would have another process signalled.
  filter.push_back(kRefuse);
  return filter;
}

}  // namespace

Confinement::Confinement(const std::string& program)
    : files_(rules_for_files(program)), calls_(filter_of_calls()) {}

bool Confinement::enter() const {
  const sock_fprog filter{static_cast<std::uint16_t>(calls_.size()), const_cast<sock_filter*>(calls_.data())};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         (!files_ || syscall(SYS_landlock_restrict_self, files_.get(), 0) == 0) &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

}  // namespace framelock::sidecar
