#include <sys/resource.h>

#include <csignal>

#include "recorder/folder.h"
#include "rtp/black.h"
#include "rtp/media_clock.h"
#include "show/shows.h"
#include "show/sources.h"
#include "sidecar/jobs.h"
#include "support/command.h"
#include "support/lost_files.h"
#include "time/timecode.h"

namespace framelock::recorder {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Rate kRate{60'000, 1001};
const VideoFormat kPicture = VideoFormat::parse("raw 64x36 4:2:2 8-bit");

hand_off::Frame frame_of(FrameNumber count) {
  Buffer picture(kPicture.raw_bytes());
  for (std::size_t at = 0; at < picture.size(); ++at) picture[at] = 7 * at + count;
  return {.time = (count + 100) * hand_off::period_of(kRate),
          .layers = {std::make_shared<const hand_off::Picture>(1, picture)},
          .sound_time = first_sample(kRate, count + 100) * hand_off::kTicksPerSample,
          .sounds = {Buffer(6 * samples_in(kRate, count + 100), static_cast<std::uint8_t>(count))}};
}

class Files : public testing::Test {
 protected:
  Folder folder(double keep_free_gb = 0) const {
    return {{kRate, {{kPicture}}, {{}}}, {scratch / "v/cam", "v/cam", 1min, keep_free_gb}};
  }
  std::vector<std::string> files() const {
    const std::set<std::filesystem::path> all(std::filesystem::directory_iterator(scratch / "v/cam"), {});
    return {all.begin(), all.end()};
  }
  /// Expects ffmpeg to find just those frames there, bit for bit.
  void expect_frames(const std::string& file, FrameNumber first, FrameNumber end) const {
    const Outcome read = run_command({"ffmpeg", "-v", "warning", "-guess_layout_max", "0", "-y", "-i", file,
                                      "-pix_fmt", "uyvy422", "-f", "rawvideo", scratch / "pictures", "-c:a",
                                      "copy", "-f", "s24be", scratch / "sound"});
    EXPECT_EQ(read.output, "");
    std::string pictures;
    std::string sound;
    for (FrameNumber count = first; count < end; ++count) {
      const hand_off::Frame frame = frame_of(count);
      pictures.append(frame.layers[0]->front().begin(), frame.layers[0]->front().end());
      sound.append(frame.sounds[0].begin(), frame.sounds[0].end());
    }
    EXPECT_TRUE(read_text_file(scratch / "pictures") == pictures) << file;
    EXPECT_TRUE(read_text_file(scratch / "sound") == sound) << file;
    const std::string tags = run_command({"ffprobe", "-v", "error", "-show_format", file}).output;
    EXPECT_THAT(tags, HasSubstr(fmt::format("FIRST_FRAME={}\n", start + first)));
    EXPECT_THAT(tags, HasSubstr("TIMECODE=" + timecode_of(kRate, start + first).label()));
  }

  Scratch scratch;
  /// 70 frames before a minute's end.
  FrameNumber start = kRate.frame_from(ShowTime(500'000h + tai_ahead_of_utc())) - 70;
};

TEST_F(Files, BeginAtRoundTimesAndAfterEachGapAndHoldTheirFramesUntouched) {
  {
    Folder disk = folder();
    for (FrameNumber count = 0; count < 100; ++count) {
      if (count != 90) disk.write(start + count, frame_of(count));
    }
  }
  ASSERT_EQ(files().size(), 3U);
  expect_frames(files()[0], 0, 70);
  expect_frames(files()[1], 70, 90);
  expect_frames(files()[2], 91, 100);
  const Outcome sought =
      run_command({"ffprobe", "-v", "warning", "-read_intervals", "1.1%+#1", "-select_streams", "v",
                   "-show_entries", "packet=pts", "-of", "csv", files()[0]});
  EXPECT_EQ(sought.output, "packet,1084416\n") << "frame 65";
}

TEST_F(Files, GoOnInAnotherFolderFromTheFrameAfterARename) {
  {
    Folder disk({kRate, {{kPicture}}, {{}}}, {scratch / "v/old", "v/old", 1min});
    for (FrameNumber count = 0; count < 20; ++count) {
      if (count == 10) disk.rename(scratch / "v/cam", "v/cam");
      disk.write(start + count, frame_of(count));
    }
  }
  expect_frames(std::filesystem::directory_iterator(scratch / "v/old")->path(), 0, 10);
  expect_frames(files().at(0), 10, 20);
}

TEST_F(Files, OfJpegXsAreTransportStreamsThatAreStampedWithTheTimeOfDay) {
  const VideoFormat format = VideoFormat::parse("jpeg-xs 320x180 4:2:2 10-bit");
  const Buffer picture = rtp::black_picture(format);
  Folder disk({kRate, {{format}}, {{}}}, {scratch / "v/cam", "v/cam", 1min});
  for (FrameNumber count = 0; count < 20; ++count) {
    hand_off::Frame frame = frame_of(count);
    frame.layers = {std::make_shared<const hand_off::Picture>(1, picture)};
    disk.write(start + count, frame);
  }
  EXPECT_THAT(files().at(0), testing::EndsWith(fmt::format("_{}.ts", start)));
  const Duration time_of_day = kRate.capture(start).time_since_epoch() % 24h - tai_ahead_of_utc();
  EXPECT_THAT(run_command({"ffprobe", "-v", "quiet", "-count_packets", "-select_streams", "0",
                           "-show_entries", "stream=start_pts,nb_read_packets", "-of", "csv", files().at(0)})
                  .output,
              HasSubstr(fmt::format("stream,{},20", rtp::ticks_of(time_of_day, rtp::kTicksPerSecond))));

  // Another size is the same coding, and another profile is not.
  const std::size_t header = std::string(picture.begin(), picture.end()).find("\xff\x12");
  for (FrameNumber count = 20; const std::size_t changed : {header + 7, header + 8}) {
    hand_off::Picture other(1, picture);
    other[0][changed] ^= 1;
    hand_off::Frame frame = frame_of(count);
    frame.layers = {std::make_shared<const hand_off::Picture>(other)};
    disk.write(start + count++, frame);
    EXPECT_EQ(files().size(), changed == header + 7 ? 1U : 2U);
  }
}

TEST_F(Files, OfInterlacedStandardDefinitionReachAnEditorAsTheyAired) {
  const VideoFormat format = VideoFormat::parse("raw 720x576i 4:2:2 8-bit");
  const Rate rate{25};
  const auto picture = std::make_shared<const hand_off::Picture>(2, Buffer(format.field().raw_bytes(), 128));
  const FrameNumber first = rate.frame_from(ShowTime(500'000h)) + 21;
  Folder disk({rate, {{format}}}, {scratch / "v/cam", "v/cam", 1min});
  for (FrameNumber count = 0; count < 3; ++count) disk.write(first + count, {.layers = {picture}});
  disk.sync();
  run_command({"ffmpeg", "-i", files().at(0), "-c:v", "prores", scratch / "edit.mov"});
  const std::string told =
      run_command({"ffprobe", "-v", "error", "-show_streams", scratch / "edit.mov"}).output;
  for (const char* line : {"height=576", "display_aspect_ratio=4:3", "r_frame_rate=25/1", "field_order=t"})
    EXPECT_THAT(told, HasSubstr(line));
  EXPECT_THAT(told, HasSubstr("timecode=" + timecode_of(rate, first).label()));
  // DocTypeVersion, MuxingApp, WritingApp and TrackUID.
  for (const char* id : {"\x42\x87", "\x4d\x80", "WA", "\x73\xc5"})
    EXPECT_TRUE(read_text_file(files().at(0)).find(id) < 300);
}

TEST_F(Files, OpenWithoutHavingBeenClosed) {
  Folder disk = folder();
  for (FrameNumber count = 0; count < 20; ++count) disk.write(start + count, frame_of(count));
  disk.sync();
  expect_frames(files().at(0), 0, 20);
}

TEST_F(Files, KeepTheirWholeFramesWhenAWriteFails) {
  Folder disk = folder();
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit small{50'000, limit.rlim_max};
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  setrlimit(RLIMIT_FSIZE, &small);
  FrameNumber count = 0;
  EXPECT_THROW(for (; count < 20; ++count) disk.write(start + count, frame_of(count)), std::runtime_error);
  setrlimit(RLIMIT_FSIZE, &limit);
  expect_frames(files().at(0), 0, count);
  disk.write(start + 30, frame_of(30));
  disk.sync();
  expect_frames(files().at(1), 30, 31);
}

TEST_F(Files, ThatAreLostWhileTheyAreWrittenCountAsLostAndAreFollowedAtOnceByAnother) {
  const FrameNumber batch = kRate.frames_in(Spooler::kSyncEvery);
  for (const auto& [name, lose] : ways_to_lose_files()) {
    if (name.find("logs") != std::string::npos) continue;
    SCOPED_TRACE(name);
    std::filesystem::remove_all(scratch / "v");
    Folder disk = folder();
    Spooler spooler({}, kRate, disk);
    const auto counted = [&](std::size_t metric) { return spooler.status({}, 0).metrics.at(metric).value; };
    FrameNumber count = 0;
    const auto record = [&](FrameNumber frames) {
      for (const FrameNumber end = count + frames; count < end; ++count)
        spooler.post({}, start + count, frame_of(count));
      EXPECT_TRUE(eventually([&] { return counted(0) + counted(1) == static_cast<double>(count); }));
    };
    record(1);
    const Backup backup(scratch / "v/cam");
    record(1);
    lose(backup);
    record(3 * batch);
    const auto lost = static_cast<FrameNumber>(counted(1));
    EXPECT_THAT(lost, testing::AllOf(testing::Gt(0), testing::Le(batch)));
    EXPECT_THAT(spooler.status({}, 0).alarms, ElementsAre(testing::Field(&Alarm::kind, "record_failing")));
    ASSERT_FALSE(files().empty());
    expect_frames(files().back(), 2 + lost, count);
  }
}

TEST_F(Files, BeginWhereDropFrameStartsItsCountAfresh) {
  using std::chrono::days;
  for (std::chrono::sys_days day(days(21'000)); day < std::chrono::sys_days(days(21'008)); day += days(1)) {
    for (const Duration length : {10min, 7min}) {
      std::filesystem::remove_all(scratch / "v");
      const FrameNumber first = frame_labelled(kRate, "00:00:00;00", day);
      Folder disk({kRate, {{kPicture}}, {{}}}, {scratch / "v/cam", "v/cam", length});
      for (FrameNumber count = 0; count < 20; ++count) disk.write(first - 10 + count, frame_of(count));
      EXPECT_THAT(files(), ElementsAre(testing::_, HasSubstr(fmt::format("_00.00.00.00_{}.mkv", first))));
    }
  }
}

TEST_F(Files, AreNotBegunOnADiskThatIsNearlyFull) {
  Folder disk = folder(1e6);
  Spooler spooler({}, kRate, disk);
  spooler.post({}, start, frame_of(0));
  ASSERT_TRUE(eventually([&] { return !spooler.status({}, 0).alarms.empty(); }));
  EXPECT_THAT(spooler.status({}, 0).alarms[0].text, HasSubstr("is full"));
  EXPECT_TRUE(files().empty());
}

TEST(Spooler, NeverWaitsForADiskThatHangsAndGoesOnAfterIt) {
  struct Hanging : Disk {
    void write(FrameNumber number, const hand_off::Frame& /*frame*/) override {
      has_begun = true;
      is_mended.wait(false);
      written.push_back(number);
    }
    void sync() override { synced = written.size(); }

    std::atomic<bool> has_begun = false, is_mended = false;
    std::vector<FrameNumber> written;
    std::size_t synced = 0;
  } disk;
  {
    Spooler spooler({}, Rate{}, disk);
    spooler.post({}, 0, {});
    EXPECT_TRUE(eventually([&] { return disk.has_begun.load(); }));
    for (FrameNumber frame = 1; frame < 153; ++frame) {
      spooler.post(MonoTime(frame * 20ms), frame, {});
      EXPECT_EQ(spooler.status(MonoTime(frame * 20ms), 0).alarms.size(), frame < 50 ? 0U : 1U);
    }
    disk.is_mended = true;
    disk.is_mended.notify_all();
  }
  EXPECT_THAT(disk.written, ElementsAre(0, 151, 152));
  EXPECT_EQ(disk.synced, 3U);
}

TEST(Recorder, KnowsAFrameByItsTimestampThoughItsHostIsHoursOut) {
  const FrameNumber frame = 107'000'000'001;
  for (const Duration error : {-5h, 0h, 5h})
    EXPECT_EQ(frame_stamped(kRate, rtp::timestamp_of(kRate, frame) - 1, kRate.capture(frame) + error), frame);
}

std::string recording(const std::string& keys) {
  return replaced(small_show(), "cameras = 4\n",
                  R"(camera = [{ name = "a", rtp = "127.0.0.1:5100", format = "jpeg 640x360", )"
                  R"(sound = { format = "L24/48000/8", rtp = "127.0.0.1:5102" } }])"
                  "\n") +
         R"(output = [{ name = "main", format = "jpeg 640x360" }])"
         "\n[[production.record]]\nfolder = \"/r\"\n" +
         keys;
}

TEST(Recorder, ACameraGetsAnOutputThatCannotBeCutAndLightsNoTally) {
  const ShowPtr show = parse_show(recording("port = 6000\nsources = [\"main\", \"v1/a\"]"));
  const Output& iso = *lookup_named(show->outputs, "world/iso-v1-a");
  EXPECT_FALSE(iso.is_on_air);
  EXPECT_EQ(iso.sound.at(0).format.channels, 8);
  EXPECT_EQ(iso.recorders.at(0).folder, "/r/v1/a");
  EXPECT_EQ(iso.recorders.at(0).listen.port, 6002);
  EXPECT_THAT(check_sources(*show, show->productions.at(iso.production), iso, {id_of("v2/cam1")}),
              testing::Optional(HasSubstr("cannot be cut")));
  EXPECT_EQ(sidecar::jobs_of(*show, id_of("london/receiver")).size(), 2U);
}

TEST(Recorder, IsTheSameProcessOnceItsSourceIsRenamed) {
  const auto job_of = [](const std::string& text) {
    return sidecar::jobs_of(*parse_show(text), id_of("london/receiver")).at(0);
  };
  const sidecar::Job renamed = job_of(replaced(recording("port = 6000\nsources = [\"pgm\"]"),
                                               "name = \"main\"", "name = \"pgm\", id = \"main\""));
  EXPECT_EQ(renamed.command, job_of(recording("port = 6000\nsources = [\"main\"]")).command);
  EXPECT_EQ(renamed.source, "world/pgm");
}

TEST(Recorder, EachMistakeIsNamed) {
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {"port = 6000", "must name an output or a camera"},
           {"port = 6001\nsources = 'main'", "must be even"},
           {"port = 6000\nsources = 'mian'", "is not an output of world, or a camera"},
           {"port = 6000\nsources = 'v2/cam1'", "a test signal cannot be recorded"},
           {"port = 6000\nsources = ['v1/a', 'v1/a']", "twice into one folder"},
           {"port = 6000\nsources = 'main'\nreceiver = 'london/r1'", "is not delivered to it"}}) {
    EXPECT_THAT(refusal([text = recording(keys)] { parse_show(text); }), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace framelock::recorder
