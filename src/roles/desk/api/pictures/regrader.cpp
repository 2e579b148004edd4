#include "desk/api/pictures/regrader.h"

#include <turbojpeg.h>

#include "desk/api/pictures/line_pacer.h"

namespace framelock {
namespace {

struct TileGrade {
  int eighths = 8;  ///< Of width and height.
  int quality = 0;
};
constexpr std::array<TileGrade, kTileGrades> kGrades{{{}, {4, 70}, {4, 35}, {3, 35}, {2, 45}}};
/// No venue makes a larger one.
constexpr int kLongestSide = 2048;
constexpr FrameNumber kFramesKept = 8;

}  // namespace

Buffer regraded(Bytes jpeg, int grade) {
  using Handle = std::unique_ptr<void, decltype(&tjDestroy)>;
  // New ones, since a handle that has met an error may be left in mid-picture.
  const Handle decoder(tjInitDecompress(), tjDestroy);
  const Handle encoder(tjInitCompress(), tjDestroy);
  int width = 0;
  int height = 0;
  int unused = 0;
  if (tjDecompressHeader3(decoder.get(), jpeg.data(), jpeg.size(), &width, &height, &unused, &unused) != 0 ||
      std::min(width, height) < 1 || std::max(width, height) > kLongestSide)
    return {};
  const auto [eighths, quality] = kGrades.at(grade);
  width = (width * eighths + 7) / 8;
  height = (height * eighths + 7) / 8;
  Buffer pixels(std::size_t{3} * width * height);
  Buffer file(tjBufSize(width, height, TJSAMP_420));
  std::uint8_t* data = file.data();
  std::size_t size = file.size();
  if (tjDecompress2(decoder.get(), jpeg.data(), jpeg.size(), pixels.data(), width, 0, height, TJPF_RGB,
                    TJFLAG_FASTUPSAMPLE | TJFLAG_STOPONWARNING) != 0 ||
      tjCompress2(encoder.get(), pixels.data(), width, 0, height, TJPF_RGB, &data, &size, TJSAMP_420, quality,
                  TJFLAG_NOREALLOC) != 0)
    return {};
  return size < jpeg.size() ? Buffer(data, data + size) : Buffer(jpeg.begin(), jpeg.end());
}

Regrader::Regrader(std::function<void()> on_done) : on_done_(std::move(on_done)) {
  loop_.start("tiles", [this](MonoTime /*now*/) {
    work();
    return kNever;
  });
}

void Regrader::post(Job job) {
  waiting_.post(std::move(job));
  loop_.wake();
}

void Regrader::work() {
  for (Job& job : waiting_.take()) {
    const FrameNumber frame = job.tiles.at(0).frame;
    std::erase_if(made_,
                  [&](const auto& old) { return std::abs(std::get<0>(old.first) - frame) > kFramesKept; });
    for (Tile& tile : job.tiles) {
      if (tile.jpeg.empty()) continue;
      const auto [made, is_new] = made_.try_emplace({frame, tile.camera, job.grade});
      if (is_new) made->second = regraded(tile.jpeg, job.grade);
      tile.jpeg = made->second;
    }
    done_.post(std::move(job));
    on_done_();
  }
}

}  // namespace framelock
