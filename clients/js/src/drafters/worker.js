// The other end of thread.js. A worker sees no import map, so nothing that it imports may name a package.
import { NgramModel } from "./ngrams.js";
import { OnnxModel } from "./onnx.js";

const port = globalThis.process?.getBuiltinModule?.("node:worker_threads").parentPort ?? globalThis;
let model;
let queue = Promise.resolve();

async function run({ method, given }) {
  if (method !== "load") return model[method]?.(...given);
  const [settings, file] = given;
  model = settings.kind === "ngrams" ? new NgramModel(file) : await OnnxModel.load(file, settings);
  if (model.tokenizer !== settings.tokenizer) throw new Error("the drafter's tokenizer is not the model's");
}

port.onmessage = ({ data }) => {
  queue = queue
    .then(() => run(data))
    .then(
      (value) => port.postMessage({ value }),
      (error) => port.postMessage({ error: `${error?.message || error}` }),
    );
};
