// The show file's hand-offs and recorders: outputs that a receiver sends on as SRT, or into files.
#pragma once

#include <filesystem>
#include <string>

#include "time/time.h"
#include "wire/address.h"
#include "wire/id.h"

namespace framelock {

struct HandOff {
  std::string name;  ///< "world/out1/bbc".
  Id receiver{};     ///< Which runs it.
  std::string url;   ///< It never has a passphrase, since every node holds the show file.
  std::filesystem::path passphrase_file;
  bool is_untouched = false;  ///< JPEG XS goes as it is, and not as H.264.
  double mbps = 0;            ///< Of each layer's H.264.
  Address listen;             ///< Where the first of its RTP streams is sent.
  std::filesystem::path sdp;  ///< Lists those streams.
};

struct RecorderConfig {
  std::string name;    ///< "world/out1/record".
  std::string source;  ///< The name of the output or camera.
  std::filesystem::path folder;
  Duration file_length{};
  double keep_free_gb = 0;
  // As in HandOff.
  Id receiver{};
  Address listen;
  std::filesystem::path sdp;
};

}  // namespace framelock
